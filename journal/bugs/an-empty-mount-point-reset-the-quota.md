# An empty mount point reset the input quota

**Found by** the independent test of the virtual Node and the clients.

**How it showed.** A scheduler started before its store was mounted, and one upload failed. After the mount, a team whose quota was full could store as much again.

**Cause.** The term's one listing of the chunks did not check the store's id. Nor did a sweep's listing, which refunds what it misses, or the reading of a chunk's size. And an upload that was refused for the missing mount stayed charged until the next sweep.

**Fix.** Those reads check the id before and after, as a write does. An upload to a folder checks it before the charge.

**Cost.** One more read of a small file for each new chunk in a folder, and two for each listing.

**Test.** `TestAStoreThatIsNotMountedForAWhileChangesNoAccount`.
