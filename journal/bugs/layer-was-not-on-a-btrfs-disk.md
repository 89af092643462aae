# A layer lost files in a loss of power, on Btrfs

**Found by** the independent review of the code. On a copy of the disk from just after a task's start, the next task exited with 0 on 87 of its image's 3,000 files.

**Cause.** `sync_file_range` writes no metadata, and [the sync of one folder](image-write-error-succeeds.md) counted on a journal that is in order. Btrfs logs only that folder. The new test showed the same loss on ext4 with no journal.

**Fix.** `syncfs` before a layer is committed. Choosing by the file system's type would have missed that ext4, and links and whiteouts can't be opened for an `fsync`. Snapshots have new names, so none that 0.4.0 may have spoiled is used.

**Cost.** Each new layer writes out, and waits for, whatever else is pending on that file system. That was not timed. Each image is unpacked once more after the upgrade.

**Tests.** `TestALayerOutlastsALossOfPowerOnAnyFileSystem`.
