# A patience that grows with the work

All figures are simulated, from one run each.

## The problem

A container that got under a third of its request for 10 minutes was killed, to run elsewhere. But in a rush there is nowhere better, and the kill loses all of its work.
On an ordinary day a sixth of the tasks of an hour were killed, and 5% of all work was done twice. Beside a steady load of 80%, none of 17 tasks of 8 minutes finished (`busy-node-outlasts-patience`).

## The rule

Unless its task or its pool states one, a container's patience is 10 minutes plus five times its work at full speed, up to 24 hours.
If it uses little of its request, the time that it ran before the wait is added instead.

The work done while it waits counts too. So a container that keeps a fifth of its request gains patience as fast as it spends it, and is never killed. Without ushers, a thread gets that up to a load of 89%.
One that gets nothing, and has little to lose, still leaves after about 10 minutes.

## The options

`long-rush` on 6 nodes, seed 1, without ushers. A rush of 90 minutes is followed by a lower peak in the evening.

| Patience | Of the ceiling | Rework | Kills for CPU | Tasks of an hour never killed |
| --- | --- | --- | --- | --- |
| 10 minutes, as before | 0.908 | 0.052 | 196 | 83% |
| 2 hours | 0.942 | 0.019 | 16 | 93% |
| 10 minutes and once the work | 0.949 | 0.012 | 32 | 93% |
| 10 minutes and three times the work | 0.954 | 0.006 | 14 | 95% |
| **10 minutes and five times the work** | 0.962 | 0.001 | 6 | 96% |

A flat patience makes few kills, but they are the dearest. Three times the work was my first guess, since a container is owed a third. But a waiting container has less than that by definition,
so beside a steady 80% it would still kill any task of over 17 minutes, by arithmetic.

I expected to pay in harvest: an earlier study of `day` had seen a flat 2 hours cut it from 0.53 to 0.46. That did not show in any file below. `day` itself was not run again.

I also expected to pay in turnaround where only some nodes are busy, since there a kill does move a task to a faster node. Two nodes stayed at 84% for four hours beside two calm ones, and work arrived at a fixed rate that left room.

| | Kills | Turnaround of all tasks, p50 and p99 | Of the job with tasks of an hour |
| --- | --- | --- | --- |
| 10 minutes | 18 | 118 s, 150 min | 90 and 333 min |
| Five times the work | 0 | 114 s, 135 min | 93 and 343 min |

## On seeds that it was not chosen on

In jobs. Each cell has the fixed 10 minutes first, and then the rule. Under a backlog, turnaround says little.

| | Of the ceiling | Rework | Starts killed, % | Tasks of an hour never killed, % | Turnaround p50, s |
| --- | --- | --- | --- | --- | --- |
| `long-rush` with ushers, seed 21 | 0.932, 0.977 | 0.045, 0.0007 | 1.04, 0.32 | 86, 97 | 134, 136 |
| The same, seed 22 | 0.960, 0.978 | 0.018, 0.0001 | 0.68, 0.35 | 90, 97 | 130, 132 |
| Without ushers, seed 21 | 0.885, 0.956 | 0.060, 0.0005 | 1.98, 0.40 | 78, 98 | 142, 144 |
| The same, seed 22 | 0.910, 0.967 | 0.047, 0.0000 | 1.34, 0.41 | 83, 96 | 132, 124 |
| `long-tasks` with ushers, 4 nodes | 0.500, 0.515 | 0.009, 0.009 | 9.6, 6.2 | 10 of 15, 9 of 12 | 188, 190 |
| `hover` without | 0.451, 0.453 | 0.006, 0 | 2.4, 2.0 | | 390, 390 |
| `rush` without, 100 nodes | 0.731, 0.751 | 0.078, 0.052 | 11.8, 10.1 | | 120, 120 |

The gain in `rush` and `hover` lies in the tail after the run, where the loads stand still. The p99 of turnaround in `hover` rose from 55 to 65 minutes.

The targets for rework, 0.01, and for long tasks, 95%, are met in `long-rush`. That for starts, 0.3%, is just missed. Of the kills that are left, over four fifths are at birth, for pages.
On seed 21 with ushers, 45 of the 66 hit one job that fits no node.

## What it costs

Batch now stays on a node that is all but full, where it used to be gone after 10 minutes. Without ushers, the quota beside a noisy load of 90% lets a few bad steps through, about one spell in two node-hours.
They lasted up to 500 ms, so `restore.cpu.p99` broke its guard of 250 ms on two of three seeds, where it had on one. No promise broke, and `slo_miss` held. With ushers there was no such spell.
The fault is the quota's: 0.5.0 shows it with `patience: 2h`. It is not mended.

## A stated patience stays fixed

A pool that says `patience: 10m` must get just that, so the node can't tell the default by its value. The broker sends a flag beside it, and the agent leaves that for the keeper.
Where the broker, the agent or the keeper is of 0.5.0, it goes by the fixed 10 minutes.

The guard on waits had to follow. Under a stated patience it is still `longest_held_s`, and the rules that hoard or stall on purpose are judged by it as before. Under the default it is `held_unearned_s`,
which the judge works out from the speeds that the machine recorded.

## Tried beside it: placing long tasks where memory is unrequested

Two nodes whose services surge into nearly all of their memory stood beside two that have 56 GiB unrequested. Sending the kinds that run for over 25 minutes to the node with the most room for small pages gained nothing:
1 of 109 long tasks was killed either way, and the rework was 0.002 without and 0.003 with it. A node kills the containers with the least work first, which already spares them. It was not kept.

## Not built: lending by a job's learned peak

The gain could be large. With tasks that use 0.3 of their 8 GiB, four nodes harvest 0.44 of the ceiling. With the request cut by hand to 1.5 times the peak, they harvest 0.92.

But memory is never overcommitted, so a lower reservation is a lower limit, and programs read their limit. A JVM would size its heap by it, and then fail with an ordinary exit code.
To run every such failure again would break "no retries", and not to would fail a task that its request would have carried. So a job has to ask for it, which takes a new format of the queue.
