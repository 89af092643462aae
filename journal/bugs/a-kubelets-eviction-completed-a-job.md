# A pod that its kubelet evicted completed its Job

**Found by** the independent test of Kubernetes. The pod exited with 0 on SIGTERM.

**Cause.** The kubelet deletes nothing when it evicts or preempts, and computes the last phase from the exit codes. The webhook looked only at pods that were being deleted. An ordinary pod has the same fault.

**Fix.** The webhook also fails a success that comes with the reason `TerminationByKubelet`. The kubelet then repeats its status for as long as the pod stays, so the policy refuses that with no call.

**For disk.** An eviction for the pod's own limit on disk sets no condition, and its last status is that of a true success. Only an event tells of it, which the kubelet sends before it stops the pod.
Each adapter now follows those events, and a second webhook gives it the success of any pod that has such a limit.

**Not chosen.** To list the events at each success: the API server reads a namespace's events from etcd for that. To let a success pass while no adapter answers. To use the first webhook's path: an older adapter
would take a true success there for a lost result. To have the node enforce the limit in the kubelet's place would be exact, but needs its own count of each pod's files.

**Left** (`eviction-for-disk-succeeds`). A kubelet may drop the event, or send it after the status, as after an outage. A pod that is being deleted is not reviewed, since a service may be waiting for it.

**Cost.** The success of a pod with a limit on disk waits for an adapter. The adapter may read all events. The API server tests one more condition at each status of a lent pod, which was not timed.

**Tests.** `TestLentPodsShowTheirOwnResultsAndNoOthers`, `TestLentPodsThatAreEvictedForTheirDiskDoNotSucceed` and, under a real kubelet, `TestWhereALentPodMightDiffer`.
