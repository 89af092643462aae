# After a restore, a late agent lost the containers that the backup knew

**Found by** 60 copies of the test of a ledger's old disks, run at once to trace another failure. Two ended a kept container as `lease_expired`, 10 s into a lease of 30.

**Cause.** A node with a stray counts as having guests, so the broker gave its other containers deadlines of their own until their scheduler had opened a session. The agent takes any such deadline for that of a pool
with a short lease, and tells the keeper that all batch must be gone after the shortest hold, of 10 s. A standby waits 5 s for a session, so renewals stop for about that long. An agent that was then 0.25 s late lost everything.

**Not taken.** The agent could ignore deadlines that are later than the node's lease. With 3 s of delay it can't tell those from a shorter pool's.

**Fix.** A stray has no part in the node's lease, so it brings no deadline to the others.

**Test.** `TestAStrayBringsNoDeadlineToTheContainersBesideIt`.
