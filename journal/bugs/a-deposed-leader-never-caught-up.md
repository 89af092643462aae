# A deposed leader never caught up

**Found by** a review of the code, and shown by the independent test of the disks.

**How it showed.** A leader was cut off with 4,000 entries under way. It later installed a snapshot that ended among them, and took no entry after it. One more death stopped the ledger.

**Cause.** The library empties the log at an install, but goes on believing in its last entry. It then fails each append, for want of the old entry to compare with.
Its leader also goes back through such a tail one entry for each round trip.

**Fix.** While the log is empty, the store answers for an entry past the snapshot with one that matches nothing, so the library replaces its tail in the usual way. A refused append
now takes the leader back by its whole length, which doubles each time.

**Tests.** `TestADeposedLeaderCatchesUpFromASnapshotThatEndsWithinItsTail`. My first one restarted the other two, and passed without the fix: a restart brings back compacted entries, so no snapshot was sent.
