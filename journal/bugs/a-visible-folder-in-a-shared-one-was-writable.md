# A visible folder inside a shared one could be written

**Found by** reading the launcher.

**How it showed.** With `--shared /data --visible /data/sets`, a task made a file in `/data/sets`.

**Cause.** Shared folders are attached last, and covered the read-only mount.

**Fix.** Each visible path in a shared folder is attached again above it, read-only. The nearest named folder decides, so a shared one inside that is writable again.
The folders between are mounted over themselves. Otherwise a task could rename one, and the next would find the files under a name that is not visible.

**Cost.** A rename into or out of one of those folders between gives `EXDEV`.

**Test.** `TestAVisibleFolderInsideASharedOneIsReadOnly`, for a bare command and for an image's mount.
