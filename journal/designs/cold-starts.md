# The wait after a cold start, and the longest lease

Since 0.6.0 the longest lease is [fixed for a ledger's life](a-fixed-bound-on-leases.md), and the brokers have no flag.

**The problem.** A ledger whose disks were all put back is bit for bit one that had a power cut. It waited out a forgotten lease only once a witness had proved the rollback, so with no witness
in reach it [reported running work lost](../bugs/a-rollback-reported-running-work-lost.md). Waiting after every cold start was passed over because `--max-lease` was 10 minutes by default, which also held all
work for 10 minutes after a restore. Leases are 30 s by default, so the bound now is too, and the wait needs no proof.

## The wait

Format 4 keeps the time of the last cold start, restore or rollback, and each broker's bound. The deadline is worked out from both at each entry.

| Option | Why not |
| --- | --- |
| Raise each node's deadline once, as format 3 did | It can't be lowered again. That is why lowering `--max-lease` after a rollback did not shorten the wait; the leader also kept the highest value that it had ever been sent |
| Use the bound that is on the disks | It may have been raised since, with the lease |
| Count from `BeganAt`, which is there already | A member that was once of 0.2.0 dropped that field from its snapshots, so members can disagree on it |

Taking up format 4 counts as a cold start. That covers a backup or a snapshot from before the upgrade, from about 6 s after its start. In those 6 s the old rule holds, which can report a node lost only if the
old disks already had it without a link for nearly a whole lease. A leader can't change format sooner: it must first be sure that no broker of 0.3.0 is left.

Until then a leader writes every entry in format 3, which 0.3.0 reads. That replaces the goroutine that wrote one such entry when no member of 0.2.0 answered.

## A cluster with a lease of 5 minutes and no flag

| Option | Why not |
| --- | --- |
| Cut the lease to 30 s | The next outage of a minute kills everything, which is what the long lease was set against |
| Refuse to start | With one broker, or an unattended upgrade of three, the leases run out |
| Keep the old format until the flag is set | The cluster would lack the other fixes, and as silently |
| **Give the lease in full, wait it out, and say so** | |

The new `sublet status` warns while the brokers are still of 0.3.0. From the first upgraded broker on it is a problem, with the flag to set. Meanwhile each broker remembers the longest lease that it has given
until that is over, also through a restore. Only a restore of a backup from before the lease was lengthened, with every broker restarted and no node to tell of it, waits too little. A flag that is set still bounds every lease.

## Witnesses

They are still needed for the alarm, the new id and the hold on new work, and are gathered in `lineage`. One that names an unknown cluster and no time is no longer believed. That failed before only because
agents of 0.2.0 were true witnesses with no time. Schedulers now repeat the time at which a broker opened their session.

**Tests.** `TestNoNodeIsLostUntilTheLongestLeaseAfterAColdStart`, `TestLoweringTheLongestLeaseShortensAWaitThatHasBegun`, `TestALedgerThatWasPutBackReportsNoContainerLostBeforeAnyWitnessComes`,
`TestALongerLeaseFromBeforeTheUpgradeIsKeptAndReported`, `TestALongLeaseOfTheLastReleaseIsKeptAndReported`, `TestAWitnessThatGivesNoTimeProvesNoRollback`.
