# A pod that a volume tied to a full node was retried every 8 s

**Found by** a review of [the design](../designs/lent-pods-placement.md).

**Cause.** The adapter knew nothing of volumes, and lifted the gate for any node with room. A gate can't be put back, and the scheduler repeats a pod after each error.

**A failed try.** The extender answered with no node, in place of an error. kube-scheduler 1.34 then asked nothing for 20 s in a still cluster. But any event woke the pod: an annotation, a Node's label, and five times
for one other pod's start and deletion. In a busy cluster that is no fewer tries.

**Fix.** The adapter follows PersistentVolumes, and keeps the gate while no node that a bound volume allows has room. A new leader waits up to 10 s for their list.

**Left** (`tied-pods-are-retried`). A claim that is not bound yet, a cloud's volume from before CSI, and an affinity for another pod still tie a pod unforeseen.

**Cost.** The adapter may list PersistentVolumes.

**Tests.** `TestAPodKeepsItsGateWhileItsVolumesNodeIsFull`, and `TestLentPodsArePlaced` with the real scheduler.
