# After a restore of etcd, a stale scheduler left an admitted pod unbound

**Found by** `TestLentPodsDoNotRunAgainAfterARestoreOfEtcd`, which failed four times of four outside a whole CI run.

**Wrong guesses.** That the new watch of volumes had caused it, and that the test missed a short moment in which the pod was bound.

**Cause.** The adapter stops the admission of a finished pod after 3 s. Where the API server took longer than that to come back, the pod had no admission, and was deleted. Where it was quicker, the pod came back unbound, with its admission.
Since the fix of groups that broke an anti-affinity, such a pod must pass kube-scheduler's filters again. But a watch that resumes after a restore shows nothing that went back, so that scheduler still took the pod for finished.

**Not taken.** Binding without the filters after a restore. The adapter that takes over can't always tell that there was one.

**A first answer** was to restart the scheduler in the test, as Kubernetes' own procedure does, and to switch its kubelet off. That left the fault, and lost the check on binds.

**Fix.** A session that begins after a restore notes the pods that are admitted and not bound. It knows of the restore from the stored cursor, or because such a pod has its gate again. If the scheduler asks for the binding of none of them
for a minute, their admissions are stopped. They are then deleted, like the other pods that may have run.

**Left at first.** If the snapshot lacks no end, a pod whose gate was already lifted shows nothing. It waited for the scheduler's restart.

**Tests.** `TestAPodWhoseBindingWasUndoneDoesNotWaitForEverForAStaleScheduler`. `TestLentPodsDoNotRunAgainAfterARestoreOfEtcd` leaves the scheduler and the kubelet running again, and a second test restarts the scheduler.

## The session before the restore erased the sign

The same test then failed in one of two whole CI runs, and its log was lost. With a trace in the adapter, the stored cursor showed no gap in any run, so the pod's gate was the only sign.

**Cause.** An API server that has just started refuses everybody for some milliseconds. If that hits the adapter's renewal and its watch, the next renewal is 2 s away, and the watch lists the pods again before that.
The old session saw the restored pod, lifted its gate, and only then read the Lease and resigned. Its successor saw no sign, and the scheduler never asked. Where the scheduler's watch was refused too, it listed again after about 44 s, and the test passed.

**Repeated** on the real programs, with the trace, a proxy before the API server, and the scheduler paused across the restore. The sixth run failed with CI's words. With the fix, one of 13 runs met the same race: the session resigned at the list, and the test passed.
The other twelve were ended a few seconds after the restore.

The code shows something worse in that moment. A pod whose end a stored cursor covers is forgotten, so the old session could admit it again. It read the Lease only before the binding, which its successor would have made.

| Option | Outcome |
| --- | --- |
| Read the Lease before each gate is lifted | Not taken. It costs a read on every start, and misses a pod that has no gate in the snapshot |
| Read the Lease after each list of pods, before the list is used | Taken. A watch shows what has gone back only through a list, so this costs one read for each |
| Have every session stop the admitted pods that the scheduler overlooks for a minute, with no sign needed | Taken. It removes a condition, and the case that was left. If the scheduler is down for a minute after a takeover, the pods that were admitted and not bound are now deleted as `Stopped`, where they used to wait |

**Tests.** `TestATermTakesNoListOfPodsFromARestoredEtcd`, `TestAPodDoesNotWaitForEverIfAnEarlierSessionLiftedItsRestoredGate` and `TestAnUngatedPodDoesNotWaitForEverAfterARestoreThatLacksNoEnd`.
