# The simulator counts threads, and sweeps are dear

## The problem

By default a simulated task could use any idle core, and making a GiB huge cost 0.6 core-seconds. `rush` then reached 0.79 of its ceiling, while a kernel gave `real-node` about 0.2.
A rule tuned there would be tuned for a machine that nobody has.

## Against a kernel

`sublet bench --real`, on a quiet virtual machine of 32 AMD EPYC cores. The first two rows and the last are 0.3.0, and the third is 21f309b1, whose rule is the same. Each cell is harvest, then rework. Threads are counted in all.

| | Kernel | Sweeps at 0.8 | At 2 | At 4.6 |
| --- | --- | --- | --- | --- |
| `real-node`, 2 nodes, seed 1 | 0.17, 0.57 | 0.33, 0.24 | 0.26, 0.29 | 0.18, 0.15 |
| 3 nodes, seed 2 | 0.21, 0.53 | 0.37, 0.29 | 0.28, 0.32 | 0.22, 0.21 |
| 3 nodes, seed 3 | 0.28, 0.36 | 0.42, 0.16 | | 0.19, 0.04 |
| Mean harvest, by node | 0.22 | 0.38 | | 0.20 |
| `real-large` | 0.10, 0.67 | 0.30, 0.25 | 0.17, 0.28 | 0.09, 0.41 |

The run of `real-large` warned that it had no room to keep the services' memory warm, and broke `restore` three times and `over_grant` once. Its history was not kept.

**4.6 agrees on the harvest, partly for the wrong reason.** It is what sweepers cost in `real-node` on a host that takes free pages back. But in the third run the sweepers' own cgroups used 99 core-seconds,
and the kernel collapsed 125 GiB: 0.8 a GiB. A lone collapse of warm pages cost 0.37. At the true price the simulator is still 0.14 too kind, so something else is missing. The kernel loses twice as much work to
about as many kills. At 4.6 the simulator instead starves paused tasks, with a `slowdown` p99 of 1000 where the kernel has 3 to 7.

Not traced. The suspects: a real task spends CPU on faulting its memory in before it is paused or killed, and a simulated one takes it at once and for free; a real sweeper has half of its container's weight, and works in jobs with gaps between them.

We chose 4.6, because it is a measured price, it is the only one tried whose harvest is within 0.05 (on average: seed 3 alone is 0.09 low), and it errs on the harsh side. `sweep_cost` sets another.
**A gain that comes from sweeping less must also show at 0.8, or on a kernel.**

## What was missing: time, and not CPU

4.6 is no longer the default. The histories of one node of 7 cores, with overcommit, showed the difference. On the kernel a task of 0.75 GiB was paused and let go dozens of times, for 2 to 8 s in all.
In the simulator at 0.8 it was paused once, for about 1 s. A real task must touch its pages before they can be swept, and each rise of its line costs a round of unthrottling, pausing, reading and a new pass.

| Sweep; faults; lag after each growth | `real-node` | With overcommit, 7 cores | `real-large` |
| --- | --- | --- | --- |
| The kernel | 0.22 | 0.18, one run | 0.10 |
| 0.8; none; none | 0.41 | 0.44 | 0.24 |
| 0.8; 0.6; none | 0.34 | 0.35 | 0.21 |
| 1.5; 1.0; none | 0.30 | 0.28 | 0.18 |
| 0.8; 0.6; 0.2 s | 0.28 | 0.27 | 0.15 |
| **0.8; 0.6; 0.4 s: the default** | 0.23 | 0.21 | 0.14 |
| 0.8; 0.6; 0.6 s | 0.16 | 0.14 | 0.09 |

Both costs are measured. The lag is fitted to these three, all under the memory rule of 0.3.0, so a new rule must be checked against a kernel again. Rework is still a third of the kernel's.

## Heaps that start huge

Once nodes had real heaps start in huge pages, the simulator let its cheapest class do so too, at 93%. That is a kinder machine, and `born_huge: false` gives the other. The class at 12% stays costly, although Node.js no longer is.
The task of a real run asks for the same share when it finds the node's variable, as glibc does.

With the rebuilt memory rule, `real-node` cut to one node of 7 cores harvested 0.155 with a rework of 0.62 on a kernel, and 0.163 with 0.62 simulated, for the same seed. Nothing was fitted again for that.

A later check, on one node of 7 cores and another seed, gave 0.125 simulated and 0.116 on a kernel. With three nodes a kernel gave 0.39, where the goal is 0.60. Each is one run.

## The rule of 0.3.0 on each machine

`sublet replay`, seed 1, on 200 nodes for `rush`, 6 for `day`, and about 20 for the others. Each cell is the share of the ceiling, rework, and the share of starts that were killed. No promise broke.

| | No threads, sweeps at 0.6 | Threads, 0.6 | Threads, 4.6 |
| --- | --- | --- | --- |
| `rush` | 0.79, 0.13, 41% | 0.34, 0.37, 65% | 0.25, 0.39, 75% |
| `hover` | 0.74, 0.04, 73% | 0.30, 0.33, 90% | 0.23, 0.32, 93% |
| `day` | 0.92, 0.00, 54% | 0.46, 0.09, 81% | 0.28, 0.11, 86% |
| `traces`, on 4 nodes | | | 0.64, 0.01, 88% |
| `large-tasks` | 1.07, 0.00, 72% | 0.73, 0.00, 74% | 0.58, 0.00, 86% |
| `rollout` | 0.90, 0.03, 34% | 0.66, 0.06, 55% | 0.32, 0.18, 89% |
| `memory-bound` | 0.74, 0.02, 63% | 0.54, 0.01, 63% | 0.31, 0.05, 88% |
| `churn` | 0.80, 0.00, 5% | 0.65, 0.01, 7% | 0.19, 0.03, 30% |

At 4.6 every one breaks the guard on `slowdown`, and `hover` has 107 reversals a node-hour.
`churn` measures the control plane, so its file names the first machine, as do the demo and the manual's example.

## What the harsher machine found

5,000 surges and 1,000 hostile ones broke no promise. Of 20,000 plain seeds from 3,400,000, three broke `over_grant`, and none on the first machine. In 3404543 and 3408770, victims of a fading lease were still freeing small pages when the amount
fell below their requests: `victims-outlast-the-fade`. In 3414846 batch used 7.1 cores under an amount of 5, which was not traced. With `--overcommit`, surge 28 leaves a container that has not ended an hour later.

Seeds that once found a bug found it on the first machine, so their tests now run on both.
