# The longest lease is fixed for a ledger's life

**The problem.** After a restore or a rollback, the ledger must wait out any lease that it has forgotten before it reports a node lost or starts work. [Until 0.5.0](cold-starts.md) that wait was the brokers'
`--max-lease`. If the flag was lower than it had been, a container was reported `node_lost` after 36 s, while its lease of 5 minutes let it run. Any bound that can change can be forgotten.

| Option | What users lose |
| --- | --- |
| A constant of 30 s | Long leases, which carry batch through an outage of minutes. An upgrade would cut those in force |
| A constant of 10 minutes | After every restart of a lone broker, a dead node's tasks wait 618 s in place of 36, and a restore holds all work as long |
| A bound that `ledger restore` may raise | Nothing, but the bug stays: the next restore may be of a backup from before |
| **A bound that `ledger found` stores** | Raising it takes a new ledger |

A new ledger with a higher bound is safe from the old one's backups: a node that takes a lease from it stops the containers that those know.

## The migration

Format 6 stores the bound. A ledger that takes it up gets the longest lease of the policy in force, and at least 30 s.

| Another source for it | Why not |
| --- | --- |
| The brokers' flags | The format changes only when every broker of 0.5.0 is gone, and its flag with it. A lone broker can inherit from nobody |
| All 32 versions of the policy | One experiment with 10 minutes would slow every later restore, for good |

An older disk or backup may have forgotten any lease. So brokers tell a ledger of an older format 10 minutes, and the migration keeps that wait if it has begun. A rolling upgrade has no cold start, and pays nothing.
A lone member's upgrade is one, so it reports no node lost for 618 s, once. The restore of an older backup also holds new work for that long.

**Left.** A ledger that is founded in a lost one's place knows nothing of it. It reports no container of the old one's, but if its bound is lower, and no node with a longer lease links, it may start work too soon.

## Older peers

A leader used to write whichever format its oldest possible peer read, and held back stops, whose reasons only format 5 keeps, while an upgrade seemed near. Each new leader began that wait again.
Now brokers and members from before 0.5.0 are refused, so a leader writes at least format 5 from its first entry, and no stop waits.

**Tests.** `TestNoNodeIsLostUntilTheLongestLeaseAfterAColdStart`, `TestDisksFromBeforeTheBoundWaitOutAnyLease`, `TestWorkIsHeldForAnyLeaseAfterARestoreOrARollbackToBeforeTheBound`,
`TestALongLeaseOfTheLastReleaseBecomesTheLedgersBound`, `TestAStopIsMadeAtOnceAndKeepsItsReasonOnAnOldDiskWhoseLeadersChange`.
