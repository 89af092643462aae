# On XFS, a task within its scratch space failed as over_disk

**Found by** an independent test of the node's disks.

**How it showed.** With 400 MiB of scratch space, a task wrote 280 MiB to a file and kept it open. It failed for good.

**Cause.** The count took a file's blocks. XFS sets more of those aside beyond the end of a growing file.

**Fix.** Blocks beyond a file's size don't count against the bound, up to twice that size. The same goes for files with no name. Evictions for a short disk still go by all the blocks of named files.

**Cost.** While its files are open, a task on XFS can take up to three times its bound from the disk. A file with large holes may still be counted with what is set aside.

**Test.** `TestRoomThatIsSetAsideAheadOfAWriterIsNotHeldAgainstIt`.
