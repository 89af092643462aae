# After a failed sync, later writes rested on a hole in the log

**Found by** the independent test of the disks.

**How it showed.** The pool beneath thin disks was full for a moment. The servers stopped, were started again, and acknowledged 100 more writes. After a clean reboot, 0 of 123 were left.

**Cause.** After a failed sync, Linux keeps the pages and calls them clean. The next process read the entry from the cache, synced nothing, and marked it as synced.
`log.db` had the same gap. I thought so of Pebble's manifest too, and took that fix out when its test passed without it: Pebble writes a new one as it opens.
Snapshots, tables and fetched copies have none: each gets its name only after its sync has succeeded.

**Fix.** A start copies such a file to a new one (`durable.Renew`): `log.db` always, and the last segment if it has entries past its header's mark. It writes the header
of the segment before again, and syncs the snapshots' folder. Starts take turns on the folder, since `log.db` has the lock. A salvage now only reads, so it works on a full disk.

| Passed over | Why |
| --- | --- |
| Drop the file from the cache, and read what the disk has | I built this first. On ext4 under Linux 7.3 the failed range then gives `EIO` until the next mount, so the member could not start |
| Cut the log at the mark | The mark reaches the disk one sync late, so acknowledged entries may lie past it |
| Write the same bytes in place | It worked on that kernel, but rests on the state in which each file system leaves a failed block |

**Cost.** A start needs room for the copies: tens of kilobytes, and one segment of about 32 MiB after a crash in the middle of a sync or a loss of power. Nothing on the path of a write.

**Left.** If the kernel has evicted the failed pages itself, that `EIO` stops the start until a reboot. Nothing is lost. The authority's bbolt file is not renewed, as several processes share it.
By reading, that needs a failed sync of its root page and then a loss of power within the next commit.

**Tests.** `TestWhatIsWrittenAfterAFailedSyncAndARestartOutlastsAReboot`, `TestVotesThatAFailedSyncLeftInTheCacheOutlastARestartAndAReboot`, `TestAManifestThatAFailedSyncLeftInTheCacheOutlastsARestartAndAReboot`.
At first they passed now and then without the fix, probably since another mount namespace kept the disk's cache through an unmount. Their reboot now mounts a copy.
