# Stored output went to the pool that its node had moved to

**Found by:** the second independent test of the clients.

**How it showed.** A node changed pool under a running task. Once the ledger had forgotten the container, its own scheduler could not fetch the result, and the other pool's could.

**Cause.** Output was marked with the node's pool at the time of the upload.

**Fix.** A container's record has the pool in which it started.

**Cost.** None.

**Test.** `TestStoredOutputIsOfThePoolThatItsContainerStartedIn`.

## Still open

With no store, a broker finds a container's node only through the ledger's record. Once that is forgotten, after 250,000 later ends, the log of a plain `sublet run`
can't be read, although its node may still have it. A fix needs the caller to name the node, and the node to know each log's pool.
`TestOutputThatANodeStillHasOutlivesItsRecord` shows it, and is expected to fail.
