# A group never started if one pod had to run beside another

**Found by** the independent test of Kubernetes.

**Cause.** All gates were lifted together. If the scheduler took the worker first, it found no leader, and set the worker aside until some pod was bound. The group binds none without the worker.

**Fix.** Such a pod keeps its gate until a peer that it selects is admitted. The scheduler counts that peer while it waits for its binding.

**Left.** The leader's node is picked with no thought for its followers. If they don't fit there, the group is tried again after 2 minutes.

**Tests.** `TestAPodKeepsItsGateUntilThePeerThatItMustRunBesideIsAdmitted`. `TestLentPodsOfAGroupStartThoughOneMustRunBesideAnother` has the real scheduler, but can pass without the fix by the luck of its order.
