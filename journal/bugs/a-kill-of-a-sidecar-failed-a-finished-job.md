# A kill of a sidecar failed a Job whose success already showed

**Found by** the independent test of lent pods. A pod's main container had exited with 0, and the node was drained while its sidecar was stopping. A default Job ran the work again, and one with `backoffLimit: 0` failed.

**Cause.** The notice, or the report of the kill, deleted the pod. A Job with no `podFailurePolicy` counts a pod as failed once it is being deleted, so the success that followed came too late.

**Fix.** Neither deletes a pod that shows its work as done, and the policy lets such a pod's success through with a killed sidecar. The adapter still deletes it if its kubelet gives no result in time.

**Left.** A deletion by anything else, such as a preemption or the chart's removal, still counts, as it does for an ordinary pod.

**Test.** `TestLentPodsWhoseWorkIsDoneAreNotDeletedForAKillOfTheirSidecars`.

**What the independent test of the fix found.** A sidecar's `preStop` sleep runs inside the kubelet, and outlasts its container. No status comes meanwhile, so the adapter deleted the finished pod after 40 s, and its Job ran again.

**The timer is gone.** To add the pod's grace to the wait would have been one more guess. A pod that shows its work as done is now treated as one that has exited: it gets the condition `Exited`, so that later ends can be confirmed, and waits for its kubelet.
Only the kubelet's own word that it has no result deletes it. The same holds when the ledger has lost its admission. If its node is dead, it now waits until Kubernetes evicts it, by default after 5 minutes.
`TestOnlyItsKubeletsWordEndsAPodThatHasExited` and `TestAPodsResultIsItsOwn` show it.
