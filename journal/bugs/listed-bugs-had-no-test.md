# Thirteen listed bugs had no test

**Found by** going through the known issues. All thirteen are still open. Each now has a test that is expected to fail, and none was given a new try at a fix.

| Id | Cause | What its test reaches |
| --- | --- | --- |
| `restore-loses-an-old-cancel` | The older ledger has a group's cancel as a restart | The queue and its store, with a fake ledger |
| `many-stallers-fill-a-gateway` | The gauge spares every container with up to 64 stalled connections | The gauge, with fake sockets |
| `lent-pod-uses-up-tables` | A pod has no user of its own | Only that the webhook admits it as the machine's root |
| `watches-are-not-priced` | Their memory passes for cached names | A survey of 40,000 real watches. No kill is timed |
| `restart-kills-for-cache` | All cache counts in a process's first sample | That count, and not the kill |
| `large-nodes-kill-half`, `largest-tasks-lack-their-share` | Not traced | Eight simulated nodes, which kill 362 of 598, and give the largest tasks 0.28 of their share |
| `spawned-server-fails-its-task` | It looks like a worker's helper | Real processes, and the task's end |
| `success-before-a-notice-fails` | The webhook does not ask when the pod ended | The webhook, without the chart's conditions |
| `outage-lengthens-guests-lease` | The ledger's clock stands still in an outage | A broker's deadline: 47.6 s after an outage of 10 |
| `old-disk-keeps-an-undone-removal` | 0.4.0 did not save that a removal was committed | That such a disk passes for a tail, and not the restart |
| `user-timeout-ends-at-the-gateway` | The gateway acknowledges bytes itself | Real sockets, on both paths |
| `down-host-seems-to-refuse` | Every failed dial becomes a reset | A real dial on an empty link |

**Wrong guess.** That the jumps cause the kills in `large-nodes`. In its first 8 minutes, a node with flat loads killed 18 of 49, and one with jumps of memory 14 of 45.

**Failed try.** One node of `large-tasks`, for 70 minutes, broke no guard on three seeds. It sees too few of the largest tasks, so their share is tested in `large-nodes`.

## Eight more, later

These are still open too, with no new try at a fix.

| Id | Cause | What its test reaches |
| --- | --- | --- |
| `set-clock-loses-a-checkpoint` | Its change times look like those of a cut one | The decision not to save, with a fake clock |
| `restore-leaves-a-pod-pending` | Nothing shows the restore to the adapter | The adapter's core, with a scheduler that never asks |
| `service-waits-for-a-preempted-pod` | The pod's last status needs a webhook | Only that a real API server refuses that status |
| `upgrade-takes-a-second-broker` | The policy goes by readiness, which lags | A real rollout, with the readiness set by hand. Not the upgrade from 0.4.0 |
| `new-egress-policy-holds-late` | Only the adapter can stop the pod, once it has read the policy | An API server that is down. Not the 2 s or the grace period |
| `datagram-burst-is-cut` | The tun device holds 500 packets, and a flow 2 MiB. Neither makes a sender wait | A real device that nothing reads, and a flow that is held up |
| `forks-pass-the-bounds` | A survey rests for 20 times as long as it took | Only that a fifth more processes do not count after a second |
| `absent-agent-loses-small-pages` | The keeper begins to empty a node about 10 s before its hold ends | The keeper on a fake host, which kills 7 of 36 |

**Still with no test.** An agent that is stopping ends its pacing in a deferred call, and only a timed run of a real one would show that. The adapter does not hear when a pull ends,
so a stale Secret needs a real node and a slow registry.

**Wrong guess.** That a bare `DisruptionTarget` would do for a preemption. With no time on it, Kubernetes' disruption controller clears it at once.
