# The CPU rule with ushers

## The problem

Ushers bring a waiting service to a core that runs batch, so the cores that a node left spare need no longer be. But three rules still assumed that they must: the quota, the breaker,
and an offer that closes as soon as containers get under a third of their requests. In a rush of 85% on 30 cores, filling the 4.5 idle cores takes about 12 threads, each at 0.3 of a core.
And the simulator had no ushers, so nothing could say whether a rule without the margin keeps the first promise.

## The rule

A node that relies on its ushers counts batch's cores as spare, and is otherwise judged as before. It stops relying on them when they stop, or when most of batch's time is overdue.
Real-time services are the other way to be *shielded*. They keep their old exemption from blame, since nothing here was measured beside them.

## What each part gains

All of this is simulated, with 12 nodes, three like services that declare no targets, a rush of 50 s, and tasks of 2 to 10 core-seconds. Each row lacks one part of the rule as it was before
the last three changes below. Cells are the harvest, whose ceiling is 0.95. The last column is the p50 and p99 from submission to success on 30 cores, at 95% of the arrivals that the old rule can carry.

| | 30 cores, 85% | 30, 90% | 8, 85% | 8, 90% | Seconds |
| --- | --- | --- | --- | --- | --- |
| No ushers | 0.810 | 0.840 | 0.764 | 0.801 | 32, 59 |
| Ushers, and the old rule | 0.800 | 0.833 | 0.741 | 0.777 | 28, 52 |
| The margin stays | 0.820 | 0.837 | 0.773 | 0.809 | 27, 55 |
| The offer closes at a third, and keeps to 2.5 times the idle cores | 0.859 | 0.855 | 0.805 | 0.836 | 22, 51 |
| A thread for every core, in place of the lean offer | 0.913 | 0.909 | 0.828 | 0.838 | 17, 42 |
| No room for the next container | 0.908 | 0.904 | 0.825 | 0.835 | 17, 41 |
| An ebb is followed only once a second | 0.909 | 0.904 | 0.826 | 0.838 | 17, 42 |
| **All of it** | 0.910 | 0.906 | 0.828 | 0.838 | 17, 41 |
| All, and no doubt about undeclared targets, which was rejected | 0.910 | 0.910 | 0.898 | 0.867 | 17, 41 |
| **The final rule** | 0.914 | 0.909 | 0.831 | 0.841 | 18, 43 |

So tasks lose nothing by the open offer: it took 5 s off their p50 and 10 s off their p99. Where only a third of the nodes rush, it changed neither.
The wider bound is 2.5 times the root of the cores, since the idle cores of a busy machine vary by that root. It takes no reading, so noise can't close the offer.

The files, once each, on seed 77. A cell is the share of the ceiling, and the percentage of starts that were killed.

| File, and scale | Without ushers | With |
| --- | --- | --- |
| `rush`, 0.003 | 0.74/11.5 | 0.89/10.3 |
| `hover`, 0.004 | 0.42/4.8 | 0.67/3.1 |
| `large-tasks`, 0.007 | 0.57/15.9 | 0.77/13.3 |
| `memory-bound`, 0.005 | 0.44/18.1 | 0.61/14.2 |
| `small-nodes`, 0.01 | 0.81/5.4 | 0.92/6.3 |

Both runs of `hover` broke the guard on the worst minute, by 0.033 and 0.017. With ushers, `small-nodes` broke that one (0.017) and the one on `restore`'s p99 (500 ms), and without them neither.

## What failed

**No margin at all.** Batch makes requests dearer, and a service that only just meets its target alone is then pushed over it. With no declared targets the node can't tell when that is.
Dropping that doubt gains 0.03 to 0.07 on 8 cores. It broke `restore` in 24 of 2,500 surges, for up to 51 s, and 22 of those were on 8 cores or fewer. Keeping 0.3 or 0.6 of the doubt still broke 4 of those 24.
A kernel is kinder than the simulator here, since no batch runs just when requests queue: on 7 cores at 85%, plain `cpu.idle` with ushers had a p99 of 0.97 to 1.15 times that alone.
But any ratio over one tips some service, so the doubt stays. **A small node whose services declare no targets therefore misses the target for the rush.**
Measuring each service's work for a request would end the doubt. That was not tried.

**Longer runs in doubt,** of 1.7 s in place of 1 s, gained 0.017 on 8 cores and broke `restore` in 1 of the 2,500.

**A quota that predicts interference** was the first version. On 8 simulated cores at 90%, it held batch to a third of the idle CPU. **No quota in the envelope** was the second, and a hostile planner then
broke `restore` in 2 of 246 surges, with 0.03 core of batch on a machine that was 97% full. Now the quota acts only if the services themselves leave too little.

**Overdue time as a share of the services' CPU.** It can't pass batch's own time, so at 97% load a service that the ushers could not help at all showed under 3%. It is now a share of batch's time.
Ushers that work leave 0.07 of that on a machine where a move takes 20 µs. On 30 cores where it takes 100 µs, the node lapsed again and again in a rush, and kept 0.23 of it. The guess was that
the threshold of 0.3 was too low, and it was raised. That guess was wrong: the next run counted nearly all of batch's time as overdue, which no threshold could bear.
The 0.55 that followed was a judgement, which [a kernel has since refuted](are-the-ushers-safe.md#the-breaker): hindered ushers leave over 0.7 in the simulator whenever they do harm. Each lapse also counted as a reversal of the offer, which then stayed closed for 4 s after the ebb.

**An allowance of 1% of the services' CPU on top** hid hindered ushers on a machine with 0.4 core of batch, and broke `restore` by 0.1 s in 1 of 332 surges. It now decides only whether a spell begins.

**The lean offer alone.** On 30 real cores, 15 tasks cost 11,000 moves a second and 1.1 cores, and a thread on every core cost 3,300 and 0.3. The simulator does not show that. The offer is now lean only where memory is scarce.

**The old feedback on the offer's depth** assumes that each thread adds as much as the last. With ushers it does not, and the loop lowered the offer while cores stood idle.

## Staying open only while batch gets the idle cores

A node with ushers stayed open through any surge. That broke `starts_when_squeezed` in 40 of 71 seeds of `large-nodes`, and in most runs of `rush` and `hover`. The steps before each such start showed two causes.
The node had just stopped batch for about 2 s, as after kills for memory, and admitted in the next second. Or no limit was in force, but a few threads filled under half of the idle cores: 1.5 of 7, on 64 cores.

It now stays open only while, over 2 s, batch has got 0.65 of the idle cores beyond 1.75, and a tenth of them all. Each cell is simulated, and is the mean share of the ceiling, the percentage of starts killed, and the runs that broke that guard.

| | `large-nodes`, 6 seeds | `rush` on 30 nodes, 2 seeds | `hover` on 8 nodes, 2 seeds |
| --- | --- | --- | --- |
| Always open | 0.286, 35, 4 | 0.867, 9.6, 2 | 0.708, 2.8, 1 |
| Open while batch gets 0.55 | 0.277, 35, 1 | 0.866, 9.8, 0 | 0.717, 2.4, 0 |
| **Open while it gets 0.65** | 0.273, 35, 0 | 0.865, 9.9, 0 | 0.721, 2.5, 0 |
| Never open beside slow containers | 0.276, 34, 0 | 0.865, 9.7, 0 | 0.707, 2.9, 0 |

Over 71 seeds of `large-nodes` the rule has 0.276 for 0.281, kills 32% for 33%, and never breaks that guard. `calm_slowdown` broke in 2 of them, and in 1 before.
In 300 surges from `sublet search --surges --ushers all --seed 97100000`, no promise broke either way, and the harvest was 0.382 for 0.383. That guard broke in 13 for 78, and `held_unearned_s` in **40 for 33**. The 13 were not traced.

The guard asks for a half, but 0.55 was not enough. A node underrates batch's interference, so it sees fewer idle cores than there are.
Never staying open would delete code, and costs no more here. It was not chosen because a kernel's batch fills most of the idle cores in a rush, so only that option would change what was measured there.

**The only check on a kernel was void.** It was `real-node` cut to one node of 3 cores, on a busy host, once each. That service misses its target for 2.5 s with no batch at all, as it takes its memory back, so every run broke `restore`.
The two spells lasted 2.5 and 2.6 s before the rule, and 3.5 and 3.7 s with it and the node's other changes of that day. The harvests were 0.42 and 0.15 of the ceiling, from 9 and 16 starts. Those differences were not traced.

**`held_unearned_s` was not mended.** The guess had been that the node withholds CPU. In the eleven cases that were read, the load was 89 to 93%, and most had one or two threads left, each with 0.16 to 0.27 of a core.
At the same load seven containers got 0.86 core, where one got 0.16, so the threads are slow by themselves. The judge counts that as withheld, and gives such work no patience, while the node does.
The node may admit no more beside them, so it could keep the guard only by killing tasks that run as fast as the machine lets them. [Patience that grows](patience-that-grows.md) exists to spare those. That was not tried, and the judge was not changed.

## The keeper

The agent's timeout, one step of the keeper's and the age of a reading add up to 410 ms. The ushers die with their agent, so that is the usual case.
The keeper now looks as soon as the agent is 130 ms late, and takes over if the ushers have stopped. A test tries every phase of both, and the worst is under 200 ms. That was not timed on a kernel.

## The simulated ushers

N threads get the mean of min(N, the idle cores), and the busy cores vary as a Poisson count does. With no fitting, that gave a kernel's harvest to within 0.03 at 45%, 70%, 85% and 90% on 8 cores.
With 0.96 N and the ushers' cost, it is never above any of 15 measured points, and at most 0.07 under. The services lose an eighth of the cores that they otherwise would, which gives about the measured overdue time.
On a kernel their p99 was often under that alone, and in the simulator it never is.

It is fitted to a machine where a move takes 20 µs. **It is kinder than the one where a move takes 100 µs,** and it was not fitted to any run on over 8 cores. It has [since been refitted](are-the-ushers-safe.md#the-simulator).
