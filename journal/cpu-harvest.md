# Getting the idle CPU to real programs

Beside nginx and PostgreSQL, 842e5b7 harvested 0.60 to 0.65 and raised the ordinary p99 by half or more. A plain `cpu.idle` cgroup harvested
0.90 and left it alone. The goal was 0.85, a p99 within 1.15 of alone, and no longer spell in a step than alone.

**The harvest goal is missed, and harvest is no higher than 842e5b7's.** The ordinary tail is now about that of the services alone. The roofline says why both
can't be had, and [the last runs](#the-last-runs) have the figures.

All timings are from AMD EPYC virtual machines, Linux 7.3 and cgroup v1. "Real programs" is `sublet bench-programs`. "The small rig" was a throwaway:
8 cores, one queue of Poisson requests served by 8 threads, and spinning batch threads, for 3 to 5 s a run.

## The roofline

A service's thread wakes where it last ran if that core is empty *or runs only idle-priority work*. So a batch thread gets the gaps of one
core, and what batch gets depends on how many threads it has. The small rig at 45% load, 3.5 ms of work, no quota:

| Batch's threads | Share of the idle CPU | The same with `SCHED_IDLE` | p99, ms (5.6 alone) |
| --- | --- | --- | --- |
| 4, which is all that an offer of 4.4 cores admits | 0.60-0.62 | 0.67 | 7.8-8.4 |
| 5 | 0.73 | 0.79 | 8.4-8.7 |
| 6 | 0.82 | | 8.6 |
| 8 | 0.95 | 0.99 | 6.5-7.9 |

**The plain cgroup wins because it runs more threads than there are idle cores.** Sublet may not: `overlent` holds the offer to the idle CPU,
and a task of one thread requests a core. No mechanism can make up for that without hurting the services. The number of idle cores
swings from moment to moment, and four threads can use at most four of them. An oracle that moved a waiting thread at once got 0.78.

## The designs

Four threads at 45% in the small rig. Each cell is the share of the idle CPU, and the p99 in ms.

| Design | 3.5 ms of work (5.5 alone) | 1 ms of work (1.6 alone) | Verdict |
| --- | --- | --- | --- |
| `cpu.idle` | 0.60, 8.4 | 0.52, 1.6 | |
| **And `SCHED_IDLE` on the threads** | 0.66, 7.7 | 0.63, 1.6 | Kept. With real programs, 0.04 to 0.09 more of the idle CPU on each of three pairs of services, with the same p99 |
| Each thread on a core of its own, at idle priority | 0.59, 7.8 | 0.53, 2.1 | No gain: services wake there as anywhere. So a moving set of cores has nothing to move toward |
| A helper on each core that wakes every 0.5 ms, so that the kernel balances | 0.69, 6.7 | 0.52, 1.9 | No gain in harvest. At 2 ms it took about 5% off nginx's p99, within the noise |
| A helper on each core that pulls a waiting thread, looking every 0.2 ms | 0.74, 6.2 | 0.68, 1.9 | It needs an oracle for who waits, and 0.2 core |
| The same, spinning | 0.78, 6.0 | 0.78, 1.5 | The roofline. It also burns every idle core |
| One of the four at the lowest weight | 0.66, 8.4 | 0.60, 2.6 | No better than `SCHED_IDLE` |
| Two of them | 0.72, 10.8 | 0.69, 3.7 | |
| All four, as in 842e5b7 | 0.78, 17.7 | 0.89, 8.1 | Kept only for a container that falls behind |
| Slices of 0.1 ms, or of 100 ms | 0.66, 8.7; 0.62, 8.1 | | Short slices hurt the service |

I expected the helpers that only wake to be the cheap way to the roofline. At 75% load they made it worse: 0.37 to 0.54, against 0.61 without.

Debian's kernels agree. Under QEMU, with 6 cores at 42%:

| | Linux 6.1 (6.9 ms alone) | Linux 6.12 (6.4 ms alone) |
| --- | --- | --- |
| Three threads, `cpu.idle` | 0.56, 9.5 | 0.59, 9.6 |
| And `SCHED_IDLE` | 0.60, 8.8 | 0.61, 9.4 |
| Six threads, with both | 0.89, 8.5 | 0.89, 9.6 |
| Three, at the lowest weight | 0.88, 24.6 | 0.80, 19.7 |

## A quota near the idle CPU is the worst one

Real programs under `cpu.idle`, six tasks on 6 cores, one run each:

| Quota, as a share of the idle CPU | Harvest | nginx's p99 in a step to 68%, ms (10.8 alone) | In a step to 80% (16.3 alone) |
| --- | --- | --- | --- |
| None | 0.89 | 16.0 | 19.2 |
| 1.3 | 0.88 | 12.7 | 20.0 |
| 0.9 | 0.64 | 12.7 | 21.3 |

A thread that comes back from a throttle is owed time, and takes a tick from a service. In the small rig at 45%, the service's threads waited
0.03 core with no quota, and 0.24 at 0.85 of the idle CPU. A period of 100 ms halved that. So a steady limit that is only the grant has that period.
With ffmpeg and xz, batch then used 0.90 of the idle CPU at the ordinary load, against 0.88.

**Margins from measured delay lost on paper, and were not built.** The services' pressure does predict nginx's tail: about 5 ms, plus 90 ms times the
pressure. But it says nothing of a target. The simulated queue misses at a pressure of 0.1 to 0.15, where real services were at a third of their target,
so no line serves both. The queueing model stays, and pressure only adds caution.

With unlike services and no targets, the envelope left 1.55 of 8 cores spare, and batch used 0.48 of the idle CPU against 0.72 with targets. It now leaves
only what the worst targets could ask for, which is 0.72 core for two services of equal size.

Its planner also aimed under the line at which the breaker stops batch, so batch stood still half of the time. Aiming at that line gave 0.74 in place of 0.71, simulated.

## The lowest weight

From about 78% load, one thread at idle priority gets under the third that it is promised, while cores are idle. So a container that is falling
behind, and has few threads, brings the lowest weight under a quota. It is judged by the speed that it would need for the rest of a minute, so a short step
brings nothing. The weight never comes at an ordinary load, which is why the loop that watched it every 20 ms could go (last in 5a9cc98).

I also gave that weight to any thin batch on a busy node, after seeing one thread get 0.42 of a limit of 1.2 cores (1070db0). It lost. With one-thread
tasks on 8 cores, in turns:

| | Batch's cores in the step | nginx's p99 there, ms (7.3 alone) |
| --- | --- | --- |
| The lowest weight | 1.38, 0.89 | 11.1, 12.2 |
| **Idle priority** | 1.58, 1.32 | 9.2, 9.3 |

The services can't count on the cores of batch that has a weight, so its quota must be smaller, and that took back all that it gained.

`SCHED_IDLE` defeats any weight, since services still wake on those cores. So threads get the normal policy for that time, and victims get it too.

## What else stayed

| Mechanism | Without it |
| --- | --- |
| Turns under a quota | One of six equal containers got 0.07 to 0.17 of its share (`TestSqueezedContainersShareTheQuotaByRequest`) |
| The count of what each container is denied | The envelope can't keep the third. It now leaves out cores that a container has no threads for, which had it evicted beside an idle service |
| Spare threads in the agent | Not measured. A move between cgroups stops thread creation on the whole machine, and the agent must not need one then |

Weights are not scaled to the siblings'. The lowest and the highest are the ends of the kernel's range, and the usual one comes only with a quota under 0.1 core.

## Disk

PostgreSQL committing 300 times a second, beside two writers that each sync 256 MiB at a time:

| Limit on each writer, MiB/s | No writer | None | 256 | 128 | 64 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| p99 of a commit, ms | 4.4 | 272 | 58 | 40 | 26 | 5.4 |

The idle class and the lowest weight only order what is still in the kernel. The default is 32 MiB/s for all of batch, and only while a service waits for a disk:
through Sublet the p99 was then 4.0 ms, against 2.8 alone. `io.latency` and `io.cost` would adapt to the disk, but need settings on the services' cgroups or on the whole machine.

The price is high for batch that writes. Beside those commits, a backlog of writers and xz harvested 0.11 to 0.13: slow writers come to hold the whole grant, and on cgroup v1
a task that needs one block waits behind all that they have queued.

Two first tries were wrong. The limit was lifted only for hurried victims, and a writer that was killed in `fsync` outlived its kill by over 10 s.
And one stray wait of a database that only reads brought the limit for 30 s, which stopped all batch.

## The last runs

`sublet bench-programs --data 1Gi --warm-up 15s`, at d3eb0be, on three nodes of 8 cores at once in a 32-core virtual machine. The machine's speed drifts, so a harvest is good only to
about 0.1, not the 0.03 that was meant. "Used" is batch's share of the idle CPU, which needs no valuing.

The default services and batch, with `--phase 28s`. **The host was overloaded:** it took up to 1.3 cores from a node in a second, and the step reached 76 to 87%. No spell here shows anything.

| Three runs | Harvest | Used | nginx's p99 at the ordinary load, ms | Its longest spell, s |
| --- | --- | --- | --- | --- |
| Alone | | | 19.6, 13.3, 18.2 | 3, 1, 10 |
| Plain `cpu.idle` | 0.66, 0.71, 0.68 | 0.86, 0.92, 0.85 | 18.3, 12.5, 17.5 | 3, 3, 12 |
| 842e5b7 | 0.50, 0.53, 0.53 | 0.61, 0.62, 0.66 | 36.3, 32.6, 31.6 | 6, 11, 1 |
| Sublet | 0.42, 0.59, 0.38 | 0.55, 0.63, 0.57 | 14.1, 18.1, 13.5 | 0, 7, 2 |
| Sublet, with targets | 0.37, 0.32, 0.59 | 0.51, 0.49, 0.64 | 14.0, 18.6, 16.9 | 2, 10, 10 |

On a quiet host, with `--phase 18s` or `20s`, one run a row unless two are given. Sublet has targets. No run had a spell, but for one of 2 s under 842e5b7.

| Services and batch | Contender | Harvest | Used | nginx's ordinary p99, ms (alone) |
| --- | --- | --- | --- | --- |
| The default, at 1070db0 | Plain `cpu.idle` | 0.75 | 0.95 | 10.3 (9.1) |
| | 842e5b7 | 0.56 | 0.69 | 22.3 |
| | Sublet | 0.64, 0.75 | 0.72, 0.77 | 7.9, 7.2 |
| The default | Plain `cpu.idle` | 1.04 | 0.97 | 6.2 |
| | Koordinator's rules | 0.32 | 0.31 | 9.5 |
| | Sublet, offering 1.7 times the idle CPU | 0.81 | 0.86 | 8.5 |
| nginx and Redis; xz, ffmpeg and sort (not tuned on) | Plain `cpu.idle` | 1.05 | 0.95 | 6.2 (9.3) |
| | Sublet | 0.72 | 0.76 | 9.1 |
| One-thread tasks, at 1070db0 | Plain `cpu.idle` | 0.59 | 0.93 | 9.6 (9.4) |
| | 842e5b7 | 0.61 | 0.74 | 18.9 |
| | Sublet | 0.50 | 0.69 | 8.8 |
| | Sublet, offering 1.7 times the idle CPU | 0.86 | 0.93 | 7.0 |
| A table of 7 GiB in the page cache; sorts of 4 GiB | Sublet | **0.00** | 0.47 | 9.7 (10.6) |

**Offering more than is idle is what reaches the goal,** at no cost in tail that these runs show. It was only an experiment, a one-line change that breaks `overlent`.

In the run with Redis, the 0.28 that Sublet missed was: 0.13 left idle at the ordinary load, for want of threads; 0.10 left as the services' margin in the step; and 0.04 spent on kills, sweeps and slower work.

Beside the large sorts PostgreSQL kept its cache (7.3 ms, against 6.8 alone), but no sort finished: there were six kills, whose reasons I did not record.

## `real-node` fell

It harvested 0.13 at d3eb0be, against 0.62 at 842e5b7 and a goal of 0.70, and broke the guards on `slowdown` and `restore.cpu`. Fourteen runs of one 7-core node, at 2061274, gave 0.05 to 0.23;
thirteen broke `slowdown`. Memory decides it. Two kills in three are for memory, and the simulator gave 0.24 for the same file. On these virtual machines a cold huge page also costs
4.6 s a GiB, against 0.05 for a warm one, so sweeps took about half of batch's CPU.

Two of those runs, and probably one of two on the large machine, broke `over_grant`: idle sweepers held 4 MiB each under a grant of no memory. They now go with the last container.
