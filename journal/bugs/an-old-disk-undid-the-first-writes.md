# An old disk undid the first writes after a rollback

**Found by** reading the code, with [an earlier fix](a-late-note-of-a-commit-stopped-the-cluster.md).

**How it showed.** All disks were put back, and a write was acknowledged. All members stopped within 0.1 s, and one came back on its disk from before the rollback. That one led, and the write was gone.

**Cause.** The two histories had no term in common since they parted, so the present one looked like a tail that was never committed. Only the labels said otherwise, and each is saved up to 0.1 s late.

**Not chosen.** The plan was for the leader to save its label before its first answer. But the old disk may be the leader's, and its note is then gone too. Having a majority save theirs would take a new call, and two more syncs on each.

**Fix.** A new leader appends nothing until the entry that begins its term is committed. So a second entry of a term proves that commit, on every disk that has it, and an acknowledged write is on most.
The store enforces that, in case a call outlives a term. Terms of 0.4.0 have no random id, and prove nothing.

**Cost.** The first write of a term waits for one more commit. No format changed.

**Tests.** `TestAnOldDiskUndoesNoWriteThoughNoLabelHasNotedItsCommit` and `TestOnlyASecondEntryOfAMarkedReignProvesACommit`. My first version of the former passed without the fix, as both histories had written the same id.
