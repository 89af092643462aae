# A checkpoint with many holes was never saved

**Found by** the independent test of the store.

**How it showed.** A task wrote one column of a matrix file of 260,000 rows, and failed. Its retry started from an empty folder.

**Cause.** Each run of data in a file with holes is an entry of the archive, which has 250,000 at most.

**Fix.** If the entries run out, the folder is listed again with holes of up to 4 KiB packed as zeros, then 16 KiB, and so on.

My first version never returned the error that starts the next listing, nor used the test's lower bound. That showed when the test passed without the fix.

**Cost.** Holes that are filled count against `scratch`, so a file with over 250,000 runs that would not fit even so is still not saved.

**Tests.** `TestAFileWithMoreHolesThanAnArchiveHasEntriesIsPacked`.
