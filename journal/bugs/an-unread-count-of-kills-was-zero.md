# A count of kills that could not be read passed for zero

**Found by** the independent review of the code.

**How it showed.** It was only read: with the agent out of descriptors on cgroup v1, a pipeline that had lost a process would keep exit 0.

**Cause.** `Outcome` dropped the error. A container whose watch could not be opened as it was adopted was not asked at all.

**Fix.** An unread count is an outcome of its own, and ends the container as `node_fault`. The count is read with or without a watch.

**Tests.** `TestACountOfKillsThatCannotBeReadIsNotZero`.
