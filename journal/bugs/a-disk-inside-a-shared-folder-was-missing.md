# A file system inside a shared folder was missing in tasks

**Found by** the independent test of the clients.

**How it showed.** With a second disk mounted inside a `shared` folder, 40 of 40 tasks counted 10 rows of 100, wrote their results beneath the mount point, and succeeded. With the inner folder shared too, 13 of 40 did.

**Cause.** The folder was cloned without the mounts beneath it, and shared folders were attached in a map's order.

**Fix.** The clone is recursive, and an outer folder comes first.

**Tests.** `TestAFileSystemInsideASharedFolderIsSharedToo`.
