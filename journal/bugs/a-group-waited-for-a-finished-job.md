# A group's pod waited for ever for a Job that was complete

**Found by** the independent test of lent pods, on an emulated node.

**Cause.** The adapter read only the Jobs that still had an unfinished pod in the group.

**Fix.** If a Job is narrower than its group, the adapter lists the namespace's Jobs, and sums those with the group's label. One that finished before the pod's own was made is of an earlier run. A Job that was seen to finish a pod and is now deleted counts as done.

**Cost.** The right to list Jobs, and a list every 10 s while such a group is short. A Job that was deleted before a takeover is not known to the successor.

**Tests.** `TestAGroupCountsTheJobsOfItsOwnRunOnly` and `TestLentPodsDoNotWaitForAnotherJobOfTheirGroupThatIsComplete`.
