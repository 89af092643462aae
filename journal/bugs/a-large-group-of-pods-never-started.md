# A group with nine pods for one node never started

**Found by** the independent test of lent pods, on an emulated node.

**Cause.** A node lets four pods wait for their first container. A group's pods get none until all are admitted, so they kept their own peers out until their admissions lapsed.

**Fix.** The adapter labels the spec of a pod that waits for its peers. The node counts it only once the kubelet has it.

**Cost.** All of a group's pods on a node start at once, so the runtime's work outside batch comes in one burst.

**Tests.** `TestPodsThatWaitForTheirGroupDoNotKeepItsRestOut` and `TestANodeIsToldWhichPodsWaitForTheirPeers`.
