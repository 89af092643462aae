# After a restore of etcd, a stale scheduler left an admitted pod unbound

**Found by** `TestLentPodsDoNotRunAgainAfterARestoreOfEtcd`, which failed four times of four outside a whole CI run.

**Wrong guesses.** That the new watch of volumes had caused it, and that the test missed a short moment in which the pod was bound.

**Cause.** The adapter stops the admission of a finished pod after 3 s. Where the API server took longer than that to come back, the pod had no admission, and was deleted. Where it was quicker, the pod came back unbound, with its admission.
Since the fix of groups that broke an anti-affinity, such a pod must pass kube-scheduler's filters again. But a watch that resumes after a restore shows nothing that went back, so that scheduler still took the pod for finished.

**Not taken.** Binding without the filters after a restore. The adapter that takes over can't always tell that there was one.

**A first answer** was to restart the scheduler in the test, as Kubernetes' own procedure does, and to switch its kubelet off. That left the fault, and lost the check on binds.

**Fix.** A session that begins after a restore notes the pods that are admitted and not bound. It knows of the restore from the stored cursor, or because such a pod has its gate again. If the scheduler asks for the binding of none of them
for a minute, their admissions are stopped. They are then deleted, like the other pods that may have run.

**Left.** If the snapshot lacks no end, a pod whose gate was already lifted shows nothing. It waits for the scheduler's restart.

**Tests.** `TestAPodWhoseBindingWasUndoneDoesNotWaitForEverForAStaleScheduler`. `TestLentPodsDoNotRunAgainAfterARestoreOfEtcd` leaves the scheduler and the kubelet running again, and a second test restarts the scheduler.
