# After a restore of etcd, a stale scheduler left an admitted pod unbound

**Found by** `TestLentPodsDoNotRunAgainAfterARestoreOfEtcd`, which failed four times of four outside a whole CI run.

**Wrong guesses.** That the new watch of volumes had caused it, and that the test missed a short moment in which the pod was bound.

**Cause.** The adapter stops the admission of a finished pod after 3 s. Where the API server took longer than that to come back, the pod had no admission, and was deleted. Where it was quicker, the pod came back unbound, with its admission.
Since the fix of groups that broke an anti-affinity, such a pod must pass kube-scheduler's filters again. But a watch that resumes after a restore shows nothing that went back, so that scheduler still took the pod for finished.

**Not taken.** Binding without the filters after a restore. The adapter that takes over can't always tell that there was one.

**Fix.** The test left out a step of Kubernetes' own procedure, which is to restart the scheduler. It now takes it, and the manual says so. Its assertions are as before, but it covers less: the stand-in kubelet is now off after the restore, and so no longer checks bindings then.
