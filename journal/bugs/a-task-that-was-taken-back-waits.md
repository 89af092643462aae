# A task that was taken back to 0.3.0 waits

**Found by** the independent test of the operator's tools.

**How it showed.** After the manual's steps, the task stayed queued beside an idle node of 0.3.0.

**Cause.** The steps change only the store. The queue still names the task's last saver, which needs a newer node.

**Fix.** It was the known issue `task-taken-back-waits`, until 0.6.0 refused nodes of 0.3.0. Naming no saver while no newer node is known was tried, and failed `TestATaskNamesItsLastSaverAndStaysOffOlderNodesAfterIt`: after a restart, the scheduler can't tell that from newer nodes that are away.

**Cost.** None.

**Tests.** None is left, since no such node can join.
