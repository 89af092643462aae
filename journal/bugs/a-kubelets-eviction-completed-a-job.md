# A pod that its kubelet evicted completed its Job

**Found by** the independent test of Kubernetes. The pod exited with 0 on SIGTERM.

**Cause.** The kubelet deletes nothing when it evicts or preempts, and computes the last phase from the exit codes. The webhook looked only at pods that were being deleted. An ordinary pod has the same fault.

**Fix.** The webhook also fails a success that comes with the reason `TerminationByKubelet`. The kubelet then repeats its status for as long as the pod stays, so the policy refuses that with no call.

**For disk.** An eviction for the pod's own limit on disk sets no condition, and its last status is that of a true success. Only an event tells of it, which the kubelet sends before it stops the pod.
Each adapter now follows those events, and a second webhook gives it the success of any pod that has such a limit.

**Not chosen.** To list the events at each success: the API server reads a namespace's events from etcd for that. To let a success pass while no adapter answers. To use the first webhook's path: an older adapter
would take a true success there for a lost result. To have the node enforce the limit in the kubelet's place would be exact, but needs its own count of each pod's files.

**Left then** (`eviction-for-disk-succeeds`). A kubelet may drop the event, or send it after the status, as after an outage. A pod that is being deleted is not reviewed, since a service may be waiting for it.

**Cost.** The success of a pod with a limit on disk waits for an adapter. The adapter may read all events. The API server tests one more condition at each status of a lent pod, which was not timed.

**Tests.** `TestLentPodsShowTheirOwnResultsAndNoOthers`, `TestLentPodsOfTheLastReleaseThatAreEvictedForTheirDiskDoNotSucceed` and, under a real kubelet, `TestWhereALentPodMightDiffer`.

## The node now kills for disk

The event was a guess about an end, and could be lost. The webhook now takes the limits out of the spec, so the kubelet has nothing to evict for, and the agent counts the files and kills as `OverDisk`. A kill is never a success.

| Option | Outcome |
| --- | --- |
| Count at the exit, and fail a pod that is over | Not built. A pod may delete its files on SIGTERM, and the kubelet goes by older figures |
| Write a limit of zero, as for CPU requests | Not built. From the kubelet's source, a container's zero means no limit, but a pod's sum of zero evicts at once |
| Raise the limit out of reach | Not built. A quota on limits would then refuse every pod |
| Ask the kubelet for its figures | Not built. The agent would need the right to read every Node's statistics |
| **Annotations, and the agent's own count** | Chosen |

**Two traps.** The API server runs LimitRanger again between the webhook's two passes, which puts a default where the limit was. So an annotation that is there stands. And a volume in memory keeps its `sizeLimit`, which is its size:
the kernel rounds that up to whole pages, so a full one of `100M` would be over it. The webhook rounds it up.

**The review of events stays** for pods that 0.5.0 admitted, whose limits can't be changed. Without it, each of those that was evicted would succeed. No other pod reaches it.

**Cost.** A LimitRange with a `max` for disk refuses lent pods. A pod that is over its limit is deleted, where it stayed as `Evicted`. Under an agent of 0.5.0, a new pod has only the node's floor to bound it.

**Tests.** `TestAKubeletIsLeftNoLimitOnDiskToEvictFor`, `TestLentPodsLeaveTheirKubeletNoLimitOnDiskEvenUnderALimitRange`, `TestAPodIsHeldToEachOfItsLimitsOnDisk` and, under a real kubelet, `TestAPodsResultIsItsOwn`.
