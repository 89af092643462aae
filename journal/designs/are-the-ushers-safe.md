# Are the ushers safe for services?

## The question for many machines

Ushers are on by default, but the hard cases had no valid run, and one run on 8 cores had the services over target for 13 s. A ratio of p99s needs quiet cores and three runs
or more, and the one machine at hand is busy. So: on quiet machines, with three seeds of each case, does any service do worse beside Sublet than the headline allows, and why?

**It is only partly answered, since the machines were not quiet.** Fifteen of 8 cores gave no valid run: their hosts took up to 2.7 cores, and two runs of the services alone differed up to 600-fold.
One of 32 cores was quiet at times, while under two thirds of it was busy. A second one was not. All were AMD's, and the figures here are from the first of 32, on Linux 7.3, unless they say otherwise.

## The slow rush on 8 cores

It repeated in three runs of three, with 10 to 15 s over target. In each, the services used 7.5 to 7.9 cores, batch 0.01, the ushers 0.02 to 0.05 and the agent about 0.07.
So the services had all but 0.15 core, and wanted more. The first guess was that the ushers' calls had pushed them over. These things did that:

| Cause | Evidence |
| --- | --- |
| The machine's speed drifts | The same requests, with no batch and no agent, took 0.79 of the node and some minutes later 0.90. Ten runs alone at "92%" took 0.88 to 0.97, with a worst p99 of 24 to 498 ms |
| Taking memory costs the services CPU | The same 7 GiB cost 0.9 to 8.2 core-seconds. The host takes back free pages. At 90%, each core-second takes over a second to work off |
| The benchmark added requests | It topped a contender up to the *mean* rate of the run alone, on top of a script whose rate varied. After a dip that was 4%. It now compares with the same moment |

In one invocation, the seconds in a row over target were 1 alone, 10 beside Sublet, 5 alone again, 11 beside 0.5.0 and 8 beside `cpu.idle`. The first such run left no trace, so this is its likely cause, and no more.

The ushers' own part was measured by nine pairs of short rushes with no batch, at 92%. They made about 790 calls a second, in 0.06 core, and only 150 once nothing was idle.
The mean load was 0.934 with them and 0.919 without. At the same load the p99 was the same, and over all pairs its median was 1.15 to 1.3 times as high. That is within the drift, but **they gain nothing there.**
So while no batch runs, the wait before a call now grows until calls take under 2% of what the services leave. Stopping all calls would have been simpler, but the benchmark of services alone with ushers needs the cheap ones.

## The hard cases

The earlier void runs were the fault of their flags. `pinned,half` asks half of the cores for 1.27 times what they have, and is now refused. `short` or `chain` as the only service wakes so many cores that the host falls behind.

Each row is one run on 8 cores, with a rush of 25 s. Pairs are the ordinary load and the rush.

| Case | Stolen | The hard service's p99 over alone | The worst service's | The hard one's median second, in ms: alone, and beside Sublet |
| --- | --- | --- | --- | --- |
| `pinned,half,jvm`, 80% | 0.07 | 1.39, 0.86 | 1.39, 0.86 | 6.8, 7.6 |
| The same | 0.05 | 1.15, 3.82 | 1.25, 12.0. The machine slowed: the next run alone had 6.3 in the rush | 6.5, 7.3 |
| The same | 0.00 | 1.04, 0.89 | 1.04, 0.89 | 6.4, 6.8 |
| With pinned threads nudged | 0.01 | 1.06, 1.22 | 1.13, 1.67 | 6.5, 6.8 |
| The same | 0.01 | 0.93, 1.02 | 0.93, 1.07 | 6.4, 6.0 |
| `chain,postgres,jvm`, 85% | 0.08 | 1.60, 0.80 | 1.65, 0.81 | 4.7, 5.2 |
| `short` and three others, 85% | 0.24, **void** | 2.84, 0.51 | 2.84, 0.80 | 1.4 to 1.7, and 1.9 |

The last column leaves out the seconds in which the host took 0.1 core. Those seconds set the ordinary p99, and they come when batch fills the machine. **So the ordinary target of 1.0 is not shown for `chain` and `short`,** and on that machine is missed by a tenth or more even without them.

On 3 cores of a busy Intel machine that stole nothing, with a rush to 75% and all of these fixes, the worst ratios were 0.78 and 0.73 with `short`, and 1.08 and 1.64 with `chain`. That is one valid run of each.

On the second machine of 32 cores, all six runs of `short`, `chain` and a rush to 90% were void, with 0.3 to 0.7 of 8 cores stolen. In all six the rush's p99 was worse beside Sublet, by 2 to 22 times, though batch had under 0.04 of the idle CPU.
There was no run of 0.5.0 or with `--ushers off` beside them. **Ushers may do harm on a host that is short of CPU,** where waking an idle core is slow. That is open.

### Two faults in the hooks

- **A pinned thread was not seen at all.** It was not nudged when batch kept its core, and its wait was never overdue.
- **Ushers were called in vain for a service with an `RLIMIT_RTTIME`,** since only the last step refused it. On 30 cores that was 25,000 to 40,000 calls a second. Their interrupts added up to 3 cores to the services' use, with batch stopped too,
  and the p99 was 2 s. A queue now says apart where its threads may run, and where an usher can take them. On 3 cores the calls fell to under 10 a second, and the waits still count.

## The breaker

It was set at 55% of batch's time, by the simulator, in which hindered ushers left over 0.7 overdue. But the minder counts only waits of over 0.5 to 1.5 ms, and no hand-overs. Ushers were hindered here by giving the services an `RLIMIT_RTTIME`.

| Overdue, as a share of batch's time | At 45% | In the rush |
| --- | --- | --- |
| Working, 8 cores, seven runs | 0.002 to 0.023 | 0.01 to 0.05 |
| Working, 30 cores | 0.004 | 0.024 |
| Working, 30 cores of which the host took 2 to 5 | | 0.2 to 0.8 |
| **Hindered, 8 cores at 82%, with twice the p99** | 0.02 | **0.20** |
| Hindered, 30 cores, with the calls in vain | 0.48 | 0.72 |

So it never tripped on 8 cores. The agent's readings of each step were then played through several rules. A cell is the steps in which a spell would begin or go on.

| Over | Of batch's time, and of the cores in use | Hindered, 8 cores | Working, 30 cores | Working, 8 cores, twelve runs |
| --- | --- | --- | --- | --- |
| 0.4 s | 0.55, 0.01 | 0 | 0 | 0 to 4 |
| 0.4 s | 0.15, 0.01 | 49 | 4 | 0 to 5 |
| 1 s | 0.12, 0.003 | 113 | 5 | 0 to 33 |
| **1 s** | **0.12, 0.005** | 100 | 5 | 0 to 15 |

The five on 30 cores are one spell, and the host took up to 2.6 cores in that run. Overdue time is also taken off the spare cores in full, where it used to count only beyond half of batch's.
The new rule has run on 30 real cores only once, on a host that took several of them. It stopped batch for most of that rush.

### Too little overdue for a spell

With too little overdue for a spell, the node at first relied on its ushers again at the next good reading. On a simulated node of 160 cores where batch had 3, each such reading let batch have all that it could for one bad step,
and those joined into a violation of 2.3 s (`sublet search --surges --ushers all --seed 93000965`). The node now waits for 1.1 s of good readings, so that one bad step can't join the next.
With that fleet and 38 other seeds, the longest violation fell from 2.3 s to 0.8 s. The mean harvest of 24 rushes was 0.657 of the ceiling before, and 0.658 after. No real kernel has run it.

## The simulator

Its overdue time now leaves out waits of under 1.5 ms, and the half of working ushers' harm that stands for hand-overs. Hindered ones then show no more than on the kernel, where they showed over three times as much.
Each request now costs the ushers 85 µs and not 14, which fits the machine where a call takes 150 µs: 3.5% of the idle CPU at 45% of 30 cores, and 23% at 85%. On 8 cores that is about twice the truth.

With both and the new breaker, 300 new surges and 80 hostile ones broke no promise. The mean harvest of 60 rushes fell from 0.692 of the ceiling to 0.674. On seed 77, once each:

| | `rush`, 0.001: squeezed starts, and seconds held unearned | `small-nodes`, 0.004: the same, and the worst minute |
| --- | --- | --- |
| Before | 0, 404 | 0, 130, **0.017** |
| The new breaker, and the new overdue time | 0, 417 | 0, 130, **0.017** |
| With the dearer calls too | **3**, 588 | 0, **891**, **0.033** |

So with dear calls Sublet's own rule breaks two guards that were tightened [below](#the-judges), which it passes in their old form. That is not mended.

## Turnaround at fixed arrivals

The wider bound on the offer is allowed only if tasks take no longer than under 0.5.0. **Both runs that ended are void,** since the host took too much. A cell is the p50, p95 and p99 of a task's time over that on the empty node.

| | Tasks | Sublet | 0.5.0 |
| --- | --- | --- | --- |
| 30 cores, arrivals of 0.70, ordinary | 177 | 3.4, 14.9, 15.7 | 4.3, 19.4, 22.0 |
| The same, 0.61, in the rush | 33 | 15.2, 43.6, 50.2 | 15.2, 50.0, 53.5 |
| 6 cores, 0.46, ordinary | 44 | 2.5, 5.8, 10.6 | 2.5, 6.3, 10.9 |
| The same, 0.15, in the rush | 3 | 7.6, 62.7, 62.7 | 7.8, 63.2, 63.2 |

It was no worse in either, though on 30 cores the host took 1.25 cores from Sublet's run and 0.3 from the other. The targets of 1.3 and 3 are far off. Some of these tasks use many cores on an empty node, and the ordinary rows include the rush's backlog.

## The judges

A rule *withholds* CPU when batch gets under half of what is idle beyond 2 cores, or with ushers under a tenth of the ceiling. Work that is done under a third then earns no patience, and a node with ushers may not admit beside it.
Without ushers this applies only below a load of 0.72, since above 0.74 the kernel itself gives a thread under a third. So a rule that holds tasks at 0.32 on such a node still passes.

The audit's census now looks for the ushers' process and its hooks. Its first version searched the node's cgroups, in which an audit's agent does not run. Only a real run showed that.
