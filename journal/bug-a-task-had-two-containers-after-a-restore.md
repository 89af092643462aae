# After a restore, a task had two containers

**Found by** the independent test of the operator's tools. A container that the backup lacked was given its 60 s of notice, and its task started again
meanwhile.

**Cause.** No session lists a container that has no record, so no scheduler could wait for it.

**Fix.** A restored or rolled-back ledger notes when the last lease of the old history must have run out, and brokers lend nothing until then. A
linked node gives such a stray 2 s. Waiting only for the nodes that the backup knows would be quicker, but misses one that joined later and is cut
off. A wait in the scheduler misses a queue that was restored too, and other schedulers.

**Cost.** No new work for 36 s after a restore, with the default lease. The wait goes by the backup's policy, so it is too short for a cut-off node
whose lease was lengthened after the backup.

**Test.** `TestARestoredLedgerLendsNothingWhileWhatItForgotMayRun`. `TestARestoredLedgerWaitsOutALeaseThatWasLengthenedAfterItsBackup` is expected to fail.
