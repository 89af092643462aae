# A `helm upgrade` took down a second broker

**Found by** [a reading of Kubernetes' source](../designs/what-lent-pods-assume-of-kubernetes.md).

**Cause.** With `podManagementPolicy: Parallel`, a rollout deletes the highest ordinal whatever the others' state, and heeds no budget.

**Fix.** A policy refuses that controller the deletion of a broker that runs but is not ready. None is ready unless all are well. One failed probe now counts, where it took three.

**Not chosen.** A hook before the upgrade would also refuse the one that mends the broker, and would miss `kubectl rollout restart`.

**Left.** A broker that went down in the last 20 s may not show yet. Helm makes the policy after it has changed the StatefulSet, so the upgrade that brings it is not guarded.

**Test.** `TestLentPodsKeepTheirBrokersThroughAnUpgradeWhileOneIsDown`, with the real controller.
