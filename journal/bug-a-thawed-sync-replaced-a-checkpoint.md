# A node that was paused in its last sync replaced a newer checkpoint

**Found by** the independent test of the node.

**How it showed.** An agent was stopped after it had written the last byte of a draft. The task ran and saved elsewhere. The agent woke, and renamed its draft over that.

**Cause.** The mark was checked before the last byte. The sync came after that, and on a network file system it is most of a small save.

**Fix.** A folder reads past the archive's end just before the rename, which checks the mark again.

**Dropped.** One name for all drafts, which the later attempt removes. The old node would then rename the later one's half-written draft.

**Limit.** A pause between that check and the rename, or in S3 during the last part, still does it. The next attempt then starts from an older whole checkpoint, and repeats work.

**Test.** `TestASaveThatIsOvertakenAfterItsLastByteDoesNotAppear`.
