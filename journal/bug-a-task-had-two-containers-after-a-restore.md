# After a restore, a task had two containers

**Found by** the independent test of the operator's tools. A container that the backup lacked was given its 60 s of notice, and its task started again
meanwhile.

**Cause.** No session lists a container that has no record, so no scheduler could wait for it.

**Fix.** A restored or rolled-back ledger notes when the last lease of the old history must have run out, and brokers lend nothing until then. A
linked node gives such a stray 2 s. Waiting only for the nodes that the backup knows would be quicker, but misses one that joined later and is cut
off. A wait in the scheduler misses a queue that was restored too, and other schedulers.

The backup's policy may have a shorter lease than nodes were given later. So each broker tells the ledger of the longest that it knows of from another
cluster id: by its own last policy, or by what is left of an arriving node's. The ledger believes that only for the longest possible lease and notice after a restore.

An agent of 0.2.0 gives a stray all of its notice, as the second test of the operator's tools showed. So a stray that outlasts its 2 s, or whose link closes,
puts the end of the wait off by a lease, within the same bound.

**Cost.** No new work for 36 s after a restore, with the default lease, and for up to 10 minutes with a longer one.

**Still open.** If every broker has restarted, and every node with the longer lease is cut off or has rebooted, nobody knows of it. The restored cluster then sees exactly what it
would see had the lease never been lengthened, so it must either always wait for the longest lease that is allowed, or lend too early here.

| Tried or weighed | Why not |
| --- | --- |
| Wait 10 minutes after every restore and rollback | It cures this case. But the tests that work comes back after a restore fail, and a needless change of id would stop the fleet's batch for that long |
| A broker's setting that bounds the lease, and that a restore waits out | With a default of 30 s, every policy with a longer lease is refused until all brokers are restarted. With 10 minutes it is the row above |
| More witnesses: the queue, every node, a file beside each broker | Each can be put back or lost with the ledger |

**Test.** `TestARestoredLedgerLendsNothingWhileWhatItForgotMayRun`, `TestARestoredLedgerWaitsOutALeaseThatWasLengthenedAfterItsBackup`,
`TestARestoredLedgerLendsNothingWhileAnOldAgentGivesAStrayItsNotice`.
`TestARestoredLedgerWaitsOutALongLeaseThatOnlyCutOffNodesKnowOf` is expected to fail.
