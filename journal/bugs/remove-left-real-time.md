# Removing a node left a service real-time

**Found by** the independent test of the node.

**How it showed.** Agent and keeper were killed together, and `sublet agent remove` exited 0. The service kept `SCHED_RR`, outside its own cgroup, even under a later agent.

**Cause.** Removal deleted the list of real-time services without reading it.

**Fix.** It releases them first. That costs nothing.

**Test.** `TestRemovingANodeGivesAServiceItsPolicyAndItsGroupBack`.
