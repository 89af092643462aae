# A restore of the ledger counted old ends as new

**Found by** the independent test of the operator's tools, as a lead: a false `SubletWorkLost`. It was confirmed on the counter, and not with a Prometheus.

**Cause.** `pool_ends_total` is the ledger's count, so a restore lowered it to the backup's. Prometheus takes a counter that falls to have started from zero, so every end in the cluster's history counted as recent.

**Fix.** A restore sets the counts to zero.

**Left alone.** When all members' disks are put back, the counts fall too. Resetting them there would change how a released entry applies, and members of two versions would differ.

**Cost.** The counts start again at a restore.

**Tests.** `TestARestoredLedgerCountsEndsFromZero`.
