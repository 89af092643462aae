# A reply that was not S3's passed for a write, or for an empty listing

**Found by** the independent review of the code, against a stand-in for S3. A chunked web page under a 200 passed for a stored output, and the job succeeded with nothing in the store. An `<Error>` under a 200 passed for an empty listing, which failed a task for good, or started it without its checkpoint.

**Cause.** Success was the default. The S3 client goes by the status, and its type for a listing names no root element. The one guard refused a page only if its length was known.

**Fix.** The transport lets a success through only in S3's form: an `ETag` and no body for a write, the right root element for a listing or an upload in parts, and the `Content-Range` that was asked for. An `<Error>` counts under any status. Anything else is repeated like a broken connection.
An `ETag` alone would not do, since web servers give their pages one. Nor is it compared with an MD5, which it is not under SSE-KMS.

Three leads of that review were right, and are fixed too. After 10 s of `SlowDown`, one 5xx ended a call, since both patiences had one clock. An endpoint's path was dropped, and is now refused. A network error that wrapped `io.EOF` could pass for an object's end.

**Cost.** Each reply that is not an object is read whole before the client parses it.

**Tests.** `TestNoStraySuccessPassesForAWriteOrAListing`, `TestAReplyToARangeMustBeThatRange`, `TestThrottlingUsesUpNoPatienceForAFault`, `TestABadStoreIsRefusedByName`.

**Afterwards** the independent test of the fixes found that `credentials=role` got no keys, against a stand-in. The library asks for them through the bucket's own client, which now refused the answers. The role has a client of its own. Test: `TestARolesKeysNeedNotComeInTheFormOfS3`. Neither ran against Amazon. The case that showed it builds its own client, so it can't show the fix.
