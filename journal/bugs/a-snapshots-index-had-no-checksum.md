# One changed bit in a snapshot's index dropped acknowledged writes

**Found by** the independent test of the disks.

**How it showed.** `Index` in one member's `meta.json` went from 679 to 779. It skipped those entries, later led, and 59 of 256 revocations were gone.

**Cause.** The library's checksum covers only `state.bin`. It also passes over a snapshot whose `meta.json` it can't read.

**Fix.** `meta-1.sum` goes into the snapshot's folder before that gets its name, and covers the term, the index and the members. The folder's name and the state's size are compared too.
Each opening checks, so a leader sends no snapshot that was damaged while it ran: it stops, and copies the log again at its start.

**Cost.** Two small syncs for each snapshot. One from 0.4.0 has no sum, so its members go unchecked until the next replaces it.

**Tests.** `TestNoChangedBitOfASnapshotsMetaChangesWhatItMeans`, `TestASnapshotThatIsDamagedWhileItsMemberRunsIsNotSent`, `TestTheIndexOfASnapshotWithNoSumIsCheckedByItsName`.
