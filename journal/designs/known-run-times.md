# Known run times

**Problem.** Two scripts showed it on a real node. The scheduler had seen that some tasks take 100 s, started them 80 s before an override with a cap of 0, and killed them, while `status` said that all was well.
And a node that was kept for a large task ran none of 200 tasks of a second, with 71% of its grant idle. Both now pass. A job could not be changed either, so its owner cancelled it to move it up.

## One concept

A spec already had a `deadline`, which kills, as Slurm's `--time` does. A second, soft `--time` would have been safer to overstate, but users would have two numbers to keep, and backfill wants the hard one.
The price is that a deadline set as a safety net now counts as a run time. So a job's own finished tasks override it, `job update` can shorten it, and three rules keep it from holding a job for good.

The last job of the same name does not override a deadline. Its owner would have no way to say that tonight's input is larger.
The mean that placement keeps for each `kind` was not used: it mixes teams, is lost at a restart, and a task with no label shares it with all others.

## How the scheduler learns of a cap

| Option | Why not |
| --- | --- |
| The outlook | It has three spans, and mixes caps with a forecast that is often a tenth of the grant |
| The call for teams, which is made each second | A new leader would place before its first answer. Other schedulers would not get it |
| **The feed of grants** | The list comes with the first message, so no grant is known before it. A cap in percent needs the node's capacity, which adds about 10 bytes to a grant |

The first version ignored a window once it had begun, since the grants then show it. But the list can come before the lower grants do, and in that moment every held task was let go.

Three more mistakes each held a task for nothing, on real programs. A long time beneath a partial cap passed for a gap, so a task that was too large for that cap and too long for the night would have waited 7 days.
Only the calendar's highest cap now makes a gap. The price is that a small task which is longer than that gap no longer waits for the lowest cap either.
A grant from a broker of 0.5.0 has no capacity, which made any cap in percent one of 0. And the last list outlived the brokers that announce one, if they were rolled back.

## Where a held task waits

A lane for each job would have let placement read run times as they change, but it alters claims and sorting for every job, with no window in sight. Out of line, among the tasks that back off, they would lose their order.
So a task stays in its lane until it is offered a node where it would be killed, and only then moves to a lane with a filter for its size and run time. A slow round moves those whose run time has since changed.

Beneath a partial cap, the simple rule is that all of a node's requests must fit. Short tasks would then keep long ones out, so the scheduler keeps a list of each node's tasks, and counts those that would still run. Backfill needs the same list.

## What it gains

`go test ./internal/batch/queue -run - -bench RunTimes -benchtime 12x` plays 8 hours of a backlog on 40 steady nodes, with the real queue and a model of the rest. Tasks take about 30 s or 40 minutes, and some of a higher priority need three quarters of a node.
A declared deadline is three times the median. *Finished* is a share of the pool.

| A cap of 0 in the sixth hour, 6 seeds | Kills | Core-hours lost | Finished |
| --- | --- | --- | --- |
| Not announced | 465 | 108 | 0.819 |
| Learned times | 2.8 | 0.8 | 0.839 |
| Declared times | 0.7 | 0.01 | 0.816 |

Deadlines that are three times too long end the kills, and gain no work.

| Backfill, 12 seeds | Finished | Large tasks' wait in s: p50, p95 | Of that, for backfilled tasks: mean |
| --- | --- | --- | --- |
| None | 0.961 | 410, 1,414 | 0 |
| **Learned times** | 0.962 | 433, 1,352 | 0.3 |
| **Declared times** | 0.962 | 442, 1,632 | 0.2 |
| Bolder, learned | 0.972 | 600, 2,334 | 3.1 |
| Bolder, declared | 0.971 | 509, 1,893 | 3.1 |

The bolder rule expects a task that is between its least and its most learned time to go on for a tenth of its age, where the chosen one expects nothing. It gains a point, and large tasks wait up to half as long again, though the backfilled tasks are in their way for only 3 s.
The cause was not found. The guess that backfilled tasks confuse a claim's patience was wrong: with that ruled out the waits were 503 and 2,297. The chosen rule's median is 6 to 8% above none, which may be a little of the same. A seed's mean wait varies by about 15%.

So in a large pool whose times vary, backfill gains next to nothing. It is for the small pool and the long blocker, as in the script, where it is the difference between 200 tasks and none.

Slurm trusts a running job's limit to say when it ends. Here a limit of a day is common on a task of a minute, and would let in a task of hours. So a deadline alone is trusted for a minute, or a tenth of the task's age.
Backfilled tasks never count as being in the way, or each one that overran would let in more.

## What it costs

Three runs of each, in turns, on two cores of a shared machine.

| Benchmark | Before | After |
| --- | --- | --- |
| `MillionTaskJob/plain`, ns for a task | 4,695 to 5,136 | 4,985 to 5,068 |
| The same with a deadline, and a window that is far off | | 4,933 to 5,363 |
| `Surge`, ns for an end | 2,986 to 3,217 | 3,397 to 3,679 |
| The same once a node's list is prefetched | 2,634 to 2,795 | 2,703 to 3,131 |
| `UpdateAndPick/backlog`, ns | 1,337 to 1,530 | 1,336 to 1,440 |

A waiting task still takes 128 bytes.

The first version gave every late shape a lane. Each new lane looked at every node, and each node's search passed every lane. So there are now 32, and the other late tasks are parked, at the price of their exact place in line.
This is on 20,000 empty nodes with 1,000 changes of a grant a second, in one run each.

| Late tasks | The longest step, before and after | Each later second, before and after |
| --- | --- | --- |
| A million of one shape | 64 ms, 89 ms | 7 ms, 9 ms |
| 100 shapes | 325 ms, 88 ms | 25 ms, 8 ms |
| 5,000 shapes | 21.5 s, 92 ms | 1.8 s, 8 ms, in a second with no parked task to try |
