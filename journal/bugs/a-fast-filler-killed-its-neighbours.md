# A task that filled a disk quickly got its neighbours killed

**Found by** a reading of the rule that [evicts a filler alone](../designs/disk-eviction.md), and by its test on XFS.

**Cause.** The node gave up all of batch if the disk filled faster than it looked or counted, or if the victim's files stayed for 30 s.

**Fix.** It looks more often near the reserve, halts batch during a slow count, and waits for a victim's files. That entry has the details.

On a real ext4 with a reserve of 512 MiB, two `dd` ran beside a neighbour with 100,000 files. The neighbour was killed in three runs of three before, and finished in three of three after.

**Cost.** Up to 40 looks a second within 3 GiB of the default reserve. A disk can stay under its reserve, but above half of it, for as long as a victim's checkpoint takes to save.

**Still open, as `disk-filler-kills-neighbours`:** XFS can take half of the reserve in one call.

**Tests.** `TestTheFastestWriterIsSeenWhileItCanStillBeEvictedAlone`, `TestBatchIsHaltedAndNotKilledWhileItFillsADiskFasterThanItIsCounted`, `TestANeighbourOutlivesAVictimWhoseFilesAreSlowToGo`.
