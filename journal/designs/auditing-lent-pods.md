# Auditing lent pods

## What is promised

This list was made from the brief and the manual, by someone who had not written or read the implementation.

| Promise | Check |
| --- | --- |
| 1. A service has its CPU and memory within 2 s, and a kill needs no kubelet, plugin, API server or broker | `restore-cpu`, `restore-memory` |
| 1. With no agent, the keeper throttles lent pods, and kills them for memory | `keeper-holds-batch`, `keeper-restores-memory` |
| 1. No lent container runs outside batch's cgroup, also while the plugin is dead or frozen, and after a boot | `pods-stay-in-batch` |
| 2. What runs fits the grant, the grant fits the machine, and a replaced version is refused | `within-target`, `within-amount`, `amount-fits-memory`, `stale-version-refused` |
| 2. A pod is bound only to a node that has admitted it | `admitted-before-bound` |
| 2. A pod that something else binds never runs | `intruder-never-runs` |
| 3. A cut stops growth, then new work, then all work, by the table's times | `no-growth-while-cut-off`, `no-start-unrenewed`, `lease-runs-out` |
| 3. Pods run on while the API server, the kubelet or the plugin is away | `no-needless-kill`, `true-reasons` |
| 4. A pod is admitted once. One that was killed never runs again, whatever its restart policy, nor after a boot | `pod-admitted-once`, `started-once`, `refused-never-runs` |
| 4. A pod whose end is reported is gone, and never runs beside its replacement | `ended-means-gone`, `one-container-a-task`, `true-pod-ends` |
| 4. Each admission has one final record, and a new adapter learns of all | `none-lost`, `one-end`, `session-lists-all` |
| 4. An exit shows as that exit. A kill shows as a disruption with its reason, never as the pod's own failure, and leaves an event | `true-pod-ends`, `no-pod-lost` |

## How it is recorded

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What does the adapter send? | A tap before each broker, which rewrites the addresses that the adapter learns | Its metrics or the ledger's list lack the version that it named, which most of the audit's checks go by |
| What runs? | The guest's processes by name, with their cgroups, and each pod's own lines | A walk of batch's cgroups can't find a pod that is outside them |
| When? | Lines go over TCP, and are dated by the quickest recent census | The guest's disk loses them in a power cut, and its wall clock is whole seconds off |

## What it found

- **The ledger said that every finished pod had exited with 0**, also one that exited with 7. The node sees only that the kubelet is done. NRI could give a container's code, but a plugin that is away
  misses it, and a pod has many. The code is now -1, and the detail points to the pod's status.
- **An idle node offered no CPU for minutes.** containerd's work in starting lent pods made the offer fall, and a new rule against flapping then never let it rise.

- **One reclaim of six was late.** The service grew by 1.2 GiB a second. Three victims of 450 MiB were chosen in time, but took about 3 s to go, so `amount-fits-memory` broke, and the service stood at 2.5 GiB
  for over 2 s. [The agent had run out of threads](../bugs/lent-pods-used-up-the-agents-threads.md). `restore-memory` did not fire: the service still crept forward, and that check leaves out the machine's own 400 MiB.

That was the one whole run: 129 admissions, 41 running pods killed, five lapsed leases, and a power cut. Every other check of a promise held. It had the delay on an offer's rise turned off, since that rule had not been fixed yet.

## What was wrong in the audit

- A guest's clock ran fast, and a pod seemed to write 158 ms after its end. The line had arrived before the end, so none is now dated after its arrival.
- `no-pod-lost` wanted an event `Exited` for two pods that the latch had stopped. The manual promises `NodeFault`, which they had, and the check now wants that.
- The adapter deleted a pod that something else had bound within 20 ms, so the gate was never tried. It is now cut off until the kubelet has tried.
- Suspending a Job raced with its next pod, which the Job's controller then deleted. The judge rightly named an end with no disruption. Jobs are now deleted without their pods.
- After two surges a node keeps room for a third, so nothing large ran. The deck restarts the agent in between.
- With every emulated core spinning, the service took memory too slowly to need batch's. It now wants the CPU first, and then the memory.

## Planted breaches

A pod with no latch, a kill with no reason, and an agent frozen together with its keeper broke `pods-stay-in-batch`, `intruder-never-runs`, `started-once`, `within-target`, `true-pod-ends`,
`keeper-holds-batch`, `lease-runs-out` and `ended-means-gone`. A late restore was planted only in a made-up record.

## A second tester's two runs

The first stalled for 6 minutes, and was stopped: [newer pods kept passing an older one](lent-pods-placement.md#a-pod-in-the-schedulers-backoff).

The second was whole: 140 admissions, 49 kills, 7 CPU and 6 memory surges, five lapsed leases and a power cut. No reclaim was late. It failed for two reasons.

- **A pod started twice.** It had exited with 0 while containerd was dead. containerd reaps the shim of any such container as it starts, and gives the code 255, so the kubelet restarted it under `OnFailure`.
  Its admission was live, and the promise allows that. The judge now excuses only that case. Someone else checked the change.
- **No ask came under an old version,** since the grant was closed through the delay. A new step replaces the version until one does.

No run has been made with those two changes.

What the audit covers: a kill, a pause and a cut of the adapter, the agent, the kubelet and the API server, and a power cut. The plugin is killed and paused, and cut off only by containerd's death.
`no-needless-kill` needed no case, and no surge came with the brokers cut off; the second run had both. Still weak: `restore-memory` leaves out the machine's own memory, so `amount-fits-memory` is the sharper check;
`reclaims-needed` is not run; every pod has one container; and the agent is the package's, not the DaemonSet's.

## The strict audit

The seeds 4101, 4102 and 4103 were chosen before any of these runs. A seed picks the moment of each fault.

Four things that had been changed after failures are undone. The judge excuses no second start, and has the case of a rerun after the end again. Jobs are suspended. The agent's three brief kills no longer fall between surges.

`true-reasons` gained one case: a pod whose own record has an exit while containerd was dead may end as `node_fault`. That is how [the gate now ends it](../bugs/the-runtime-loses-an-exit-code.md).

| Run | Seed | Outcome |
| --- | --- | --- |
| 1 | 4101 | No record. Its files were deleted by accident as it set up |
| 2 | 4101 | Stalled after 11 of 23 faults, and was stopped. 87 admissions, 15 kills and 3 surges. No pod started twice, and no restore was late |

Run 2 showed two things.

- **A habit came back with no new surge.** After two surges a node keeps room for a third, for 12 times the mean age of what runs, and at least 5 minutes. It lent again after that. But as the new pods aged, that span
  took the old surges back in. So 7 minutes after the last surge, an idle node offered 112Mi, and could have for an hour. The node now forgets a peak that has left the span. The waits that remain should make the deck about 45 minutes long.
- **`true-reasons` named one pod,** which exited 1.1 s before containerd's kill was recorded. The rig dates a fault once the guest's command has returned, and that one had been sent within the second of the exit.
  Counting the new case from when a fault began to be made would have excused it. A second reader found that window uncapped, so it was taken out again, and the failure stands.

## With no excuse for a lost exit code

The node now [keeps the code](../bugs/the-runtime-loses-an-exit-code.md#keeping-the-result), so that case is gone from `true-reasons`, from run 4 on. Nothing else in the judge, the deck or the waits was changed.

| Run | Seed | Outcome |
| --- | --- | --- |
| 3 | 4101 | Failed after 17 minutes and 7 faults: [two surges closed the node](../bugs/two-surges-closed-a-node-for-an-hour.md) for longer than the audit waits |
| 4 | 4102 | Stopped after 10 faults, to start again with that fix. It has no verdict |
| 5 | 4101 | **Passed** in 41 minutes: 156 admissions, 49 kills, 7 CPU and 6 memory surges |
| 6 | 4102 | **Passed** in 53 minutes: 175 admissions, 48 kills, 7 CPU and 5 memory surges |
| 7 | 4103 | Failed after 39 minutes and 19 faults: [two surges seven minutes apart closed the node](../bugs/two-surges-close-a-node-for-ten-minutes.md) for longer than the audit waits. The judge gave no verdict |
| 8 | 4103 | Failed after 36 minutes, at the 18th fault, which is the power cut. The judge gave no verdict |

In run 8 the guest booted and sent a census. A minute later its Node was not ready, no new pod exited in the eight minutes that the audit waits, and at the end the guest's shell gave no output. Its console showed no panic.
Eleven power cuts in a row under the audit's load, with no other fault, did not repeat it. A twelfth was stopped before its load was back. So it is not known whether the emulator, the guest's kernel or Sublet was at fault.

An earlier start with 4103 never began, because two runs built Argo into one cache at once. A run can still fail `true-reasons`, if containerd is killed in the moment of a pod's exit.

In the last six minutes of run 6, with no fault in force, the node's offer of CPU was mostly zero, five pods were killed for CPU, and starts took up to 25 s. The machine that ran the guest may have been slow. That was not traced.
[One cause of a long closing](../bugs/one-small-container-kept-a-node-closed.md) has since been fixed, but it kills nothing.
