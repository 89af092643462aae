# A late note of a commit left all members waiting for a person

**Found by** CI on a busy machine, where `TestADiskOfAHistoryThatWasGivenUpIsCopiedAgain` failed.

**How it showed.** All three restarted, one on a disk from before a rollback. Two held the present history, yet all said that a person must choose.

**Cause.** By the log, the old history had lost its leader of term 3 before any commit, so the two histories had no term in common. Only what is known to be committed then tells them apart.
Each member notes that up to 0.1 s late, and one of the two had not. Its log was the other's, but it did not count against the old disk.

**Fix.** The gate gives each member what any other knows to be committed of the same reign.

**Left.** If all stopped before any had noted the first commit after the rollback, the old disk won. [A later fix](an-old-disk-undid-the-first-writes.md) took that up.

**Tests.** `TestAMemberThatHasYetToNoteACommitStillOutvotesAnOldDisk`.
