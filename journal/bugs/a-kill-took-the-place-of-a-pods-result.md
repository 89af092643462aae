# A kill took the place of the result of a pod that had finished

**Found by** a test under a real kubelet, whose scripts were lost. `TestAKillIsNotTheEndOfAPodThatHadFinished` showed both cases again, and three neighbours, before any fix.
All runs here are from an emulated guest, with Kubernetes 1.34, containerd 2.4.3 and runc 1.1.5.

| The pod exits, and is then drained | With the kubelet down | With containerd down |
| --- | --- | --- |
| With 0: beside a sidecar, in two containers, or with shared PIDs | `Failed`, 143, `Drained` | `Failed`, 255, `Drained` |
| With 7 | `Failed`, 7, `Drained`, so a Job ignores the failure | `Failed`, 255, `Drained` |
| With 3, in an init container | `Failed`, `Drained` | `Failed`, `Drained` |

**Cause.** An admission lasts until the kubelet has let go of the pod, and a kill before that always gave its own reason. The adapter then deleted the pod, and every proof that a success had come
before a deletion needed the kubelet's word. With containerd down, the kill also took the placeholders that keep the exit codes.

**The rule.** A kill's reason is a pod's end only if the kill finds that the pod has work left. Otherwise the pod has exited, and its result is what the runtime has recorded, whenever the kubelet can read that.

| Part | What it ends by itself |
| --- | --- |
| The webhook names the containers that are work, and a kill looks at their first processes. If it finds none left, it writes no termination message, and the ledger says `exited` | The case of the kubelet. The adapter already waited for the result of a pod that has exited |
| Placeholders sit in a cgroup of their own beneath the container's, which the node's lists leave out. The kill of a finished pod goes by signals while there are any | The case of containerd |
| The agent gives no notice to a pod that has finished, or while the kubelet or containerd is down | A drain with time to spare, whose deletion warned nobody and failed a later success |
| The agent names the ended runs in the condition `RunsEnded`, over a version of the pod that is not being deleted | An eviction or a preemption during the outage, and a node that the ledger has given up |

The agent and the keeper may both kill, and the second would find the first one's victims dead. So the verdict is the fate of the gate's ticket, which is either renamed or removed before any signal. That is atomic,
needs no room in a full run folder, and agrees with a keeper of 0.5.0.

The node need not know an exit code. Where it can't rule out that a restart or a further container is due, it says `exited`, the gate refuses the kubelet's next start, and the adapter ends the pod as `NodeFault`. So an error
on that side costs time and the reason, and never makes a success. The node uses the codes that the plugin has heard only so that a pod in a back-off or a pull still ends at once.

## Not chosen

None of these was built.

| Option | Why not |
| --- | --- |
| After every kill, wait for the kubelet's word | With the kubelet down, no real victim would be replaced |
| Count the pod as finished when its cgroup is empty | A sidecar outlives the work, and an empty cgroup is also a pod between two containers |
| Let the kill take the placeholders, and put them back | containerd may start in between, which would have been one more assumption |
| Spare the placeholders in every kill | It has fewer branches, but a real victim would lose `cgroup.kill`, which no fork outruns. Such a victim shows 255 for 137 after an outage, and is disrupted either way |
| Set the condition `Exited` from the node | Under `OnFailure` the container may be restarted, and a later exit on a notice would then pass for a success. `RunsEnded` names the runs |
| Compare the times of the exit and the deletion | They are different clocks |

## Cost

A pod under `Never` or `OnFailure` costs the API server one more write of its status, unless its kubelet is first. A kill reads one more file of `/proc`, and waits at most 20 ms for it.
Each look at a working pod makes one more system call. None of this was measured.

## Left

`success-before-a-notice-fails` is narrower, and not gone. A pod still shows as failed if it exits in the 0.2 s before a deletion, or between a deletion and its kubelet's hearing of it. The second lasts as long as
an outage, if something other than Sublet deletes the pod, or the kubelet hangs. Nothing on the node records whether a kubelet has begun to stop a pod: a `preStop` hook may be a call over HTTP.

A default Job counts any pod that is being deleted as failed, so there a success after an eviction comes too late, as it does for an ordinary pod.

## Tests

`TestAKillIsAPodsEndOnlyIfItFindsWorkLeft`, `TestAnExitThatWasNotThePodsOwnLeavesTheKillItsEnd`, `TestAPodThatHasFinishedIsVouchedForAndGivenNoNotice`, `TestTheKillOfAFinishedPodSparesOnlyItsPlaceholders`,
`TestLentPodsSucceedAfterADeletionOnlyWithRunsThatHadEndedBeforeIt`, and under a real kubelet `TestAKillIsNotTheEndOfAPodThatHadFinished` and a step of `TestSmall`.

## The keeper took the placeholders

`TestSmall` later failed in one run of four, with a success shown as `Failed 255 NodeFault`. A loop of only that drain failed in 3 of about 20 turns. The kernel's tracepoint `signal_generate` showed who sent the placeholders their SIGKILL: the keeper, through `cgroup.kill`.
It hears of the agent's kill a look later. By then the agent may have forgotten the pod and removed its folder, with the mark that it had finished. So a pod with no record now keeps its placeholders too, and the agent removes its cgroup once they have gone. After that, 90 drains of 90 passed, in four emulated guests.

The same logs showed that the chart's agent had no decoy unless a service had a positive OOM score. An unpadded decoy was a shell, and the image has none. It is now made from the agent's own program, which it never runs.
