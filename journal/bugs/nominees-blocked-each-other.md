# Pods with an anti-affinity kept each other off an idle node for 5 minutes

**Found by** the independent test of lent pods, on an emulated node.

**Cause.** All were nominated to one node. The scheduler counts each nominee against the others, and tries none again when a nomination ends.

**Fix.** A pod whose filters depend on its neighbours gets no nominee: one with an anti-affinity, spreading, a claim, or a request for disk or a device. Its room is kept as before.

**Cost.** The scheduler filters every Node for such a pod. That was not measured on a large cluster.

**Test.** `TestPodsThatCouldKeepEachOtherOffANodeAreNotNominated`.
