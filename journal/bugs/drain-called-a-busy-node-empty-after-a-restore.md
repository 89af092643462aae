# After a restore of the ledger, `drain --wait` called a busy node empty

**Found by** the independent test of the core.

**How it showed.** A node that was cut off ran three containers that the backup lacked. `drain --unlinked --wait` said that it was empty, and they ran for 22 s more.

**Cause.** The command went by the ledger's list of containers. Brokers already hold new work back while forgotten containers may run, but the list did not say so.

**Fix.** `ListContainers` sets `forgotten_may_run` for that time, and the command waits for it to clear.

**Cost.** For about 36 s after a restore, no drain ends.

**Tests.** `TestNoNodeIsEmptyWhileContainersThatARestoreForgotMayRun`.
