# A refused input fills the quota

**Found by** the independent test of the virtual Node and the clients, once. A part is still open, as `refused-input-fills-quota`.

**How it showed.** An input that was too large for the rest of its team's quota was refused, and so was every other new one for about 7 hours.

**Cause.** The scheduler sees one chunk at a time. Those that fitted are really in the store, and each was promised six hours there.

**Weighed, and not built.**

- To delete unnamed chunks when the quota is reached breaks that promise. It would fail another upload of the same team that is nearly done, and two could undo each other for ever.
- To refuse by the input's size at its start would refuse a repeat, or a small change, of a large input whose chunks are there already.
- What would work is a call that takes all of an input's digests and sizes, and reserves room for the missing ones. It changes the protocol and both clients, and they would have to read a whole input before they send any.

**Fix.** Both clients give one number with all the chunks of a submission. The leader notes which chunks an upload has added and nobody else has asked for. When the quota refuses
that upload, it deletes those before it answers, unless a spec names them, and refuses the upload's later chunks.

`HasChunk` offers the number, since a scheduler of 0.4.0 refuses JSON with a field that it does not know.

**Cost.** Two fields. A refusal waits for the deletions, for up to a minute, and reads the stored specs once. After the quota is raised, the whole input is sent again.

**Still open.** A client of 0.4.0 gives no number, and a new leader does not know who added the earlier chunks. A mark in the store would tell it, at a write more for each chunk and for each look at one.

**Tests.** Those of `uploads_test.go` in `internal/batch/chunks`, `TestAnUploadThatTheQuotaRefusesGivesItsRoomBack`, and `Uploads` in Python. `TestAnInputThatIsRefusedLeavesRoomThoughItsUploadIsNotKnownWhole` is expected to fail.
With real programs and a quota of 100 MiB, a refused file of 200 MiB left 97 MiB before the fix and none after it, from either client.
