# A pod that its kubelet evicted completed its Job

**Found by** the independent test of Kubernetes. The pod exited with 0 on SIGTERM.

**Cause.** The kubelet deletes nothing when it evicts or preempts, and computes the last phase from the exit codes. The webhook looked only at pods that were being deleted. An ordinary pod has the same fault.

**Fix.** The webhook also fails a success that comes with the reason `TerminationByKubelet`. The kubelet then repeats its status for as long as the pod stays, so the policy refuses that with no call.

**Left.** An eviction for the pod's own limit on disk sets no condition, and its last status is that of a true success (`eviction-for-disk-succeeds`). Only an event tells of it. Events can be dropped, and to read them, every success would have to wait for an adapter.

**Tests.** `TestLentPodsShowTheirOwnResultsAndNoOthers` and `TestWhereALentPodMightDiffer`.
