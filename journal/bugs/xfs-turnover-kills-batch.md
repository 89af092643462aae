# Files that take turns on an XFS pass for a full disk

**Found by** a test of [the fix for a disk that is briefly full](a-full-or-put-back-disk-gave-success.md). It is `xfs-turnover-kills-batch`, and `TestFilesThatTakeTurnsOnAnXFSBetweenTwoHeartbeatsAreNoFault` shows it.

**Cause.** XFS counts the blocks taken and freed, but not their order.

**The try** was to tell the two apart by the count of extents, or by any other row of `stats`. Ten files each took a tenth of the room and gave it back, on a new disk under Linux 7.3.

| | Least room | Extents and blocks taken, and freed | Time |
| --- | --- | --- | --- |
| One after another | 282 MiB | 10 and 79,970 | 4.5 ms |
| All together | 1 MiB | 10 and 79,970 | 0.6 ms |

Only counts of the log, of buffers and of steps in the trees of free space differed, and none of those bounds the room. More looks would not do either, since the full disk came and went within a millisecond.
So any rule on these counts that spares the first case passes the second, where a task may succeed with cut files. The needless kill stays.

**Later,** [batch got a file system of its own](../designs/the-scratch-disk.md), and these counts are no longer read.
