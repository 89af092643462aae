# A failed task lost the output that had been read

**Found by** the independent test of the clients.

**How it showed.** With no store, a node died while a failed task's large file was being copied. Its log, which was whole by then, was gone too.

**Cause.** Giving up dropped every piece, which is right only for a task that runs again.

**Fix.** What was read is kept. The other parts are marked as cut, and a read past their end goes to the node, which may come back.

**Cost.** A field. A takeover during the silence still starts the copy afresh.

**Tests.** `TestAFailedTaskKeepsWhatWasReadBeforeItsNodeFellSilent`.
