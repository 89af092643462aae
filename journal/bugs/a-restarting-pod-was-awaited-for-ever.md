# A pod that its kubelet tried to start again was awaited for ever

**Found by** the independent test of Kubernetes. A kubelet evicted a Deployment's pod, and restarted before it could say so. Nothing replaced the pod.

**Cause.** The ledger had `exited`, so [the adapter waited for the result](a-finished-pod-was-deleted-after-an-outage.md) with no bound. The kubelet had forgotten the eviction, and the gate refused each restart.

**Fix.** A container that waits with one of the gate's refusals for good shows that no result will come. The pod ends as `NodeFault`.

**Test.** `TestOnlyItsKubeletsWordEndsAPodThatHasExited`.
