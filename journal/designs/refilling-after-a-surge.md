# Refilling after a surge, and a cheaper agent

## The problem

Beside real programs a node [kept 0.72 to 0.75](filling-the-idle-cores.md#the-full-runs) of the idle CPU, under a ceiling of 0.81 to 0.83. A trace of each second showed what the tables had averaged away:
**a node of 8 cores stayed shut for 2 to 10 s after the rush**, with containers at half of their speed, until most had exited. Its offer then often sank from 9 cores to 6, and stayed there.

The cause was the damper. A burst of requests lowers the envelope's bound for a step, and the offer with it. Any fall of 5% of the node counted as a reversal, so a node had used up its free ones before the rush began.

## The runs for tuning

`bench-programs --quick --same-load --warm-up 14s --phase 15s --rush-for 10s`, with seeds 2 and 3, on quiet virtual machines of 32 AMD EPYC cores with Linux 7.3. For speed they had no run alone and no run-out, and unfinished work
counts as kept. So none can be called valid or void. Each has 30 s of ordinary load where a full run has 60, which doubles what the refill weighs. Figures are shares of that load's idle CPU.

| | 8 cores, six runs: kept | Lost to the offer | Shut after the rush, s | 30 cores, one run |
| --- | --- | --- | --- | --- |
| The cheaper agent, and the old damper | 0.78-0.82 | 0.022-0.040 | 2-8 | 0.855 |
| Falls of under a quarter are free, and the bound rides out three steps | 0.83-0.86 | 0.000-0.002 | 2-4 | 0.870 |
| And an offer up to the bound, which rises from a speed of 0.37 | 0.84-0.88 | 0.000-0.004 | 2-3 | 0.871 |

The last row's gain, 0.008 on average, is within the noise. Simulated, it gained 0.01 in both `rush` and `hover`. The two changes in the second row were not measured apart.

**The steadier bound was taken out** (7055a310, e7cbfd7f). With it, the hostile seeds 22000154 and 9900414 restored in 2.1 and 2.3 s, and without it they pass. I did not trace why.
In its place, falls of up to 40% are free. The offer then dips with each burst, and is back in a second. That costs versions: simulated `rush` has about 50 reversals a node-hour, against 39.

## The agent

A profile put two fifths of the agent's time in Go's scheduler and monitor thread. The alarm looked at memory 100 times a second, and young containers were sampled on timers of their own.

| Change | By itself |
| --- | --- |
| A timerfd, which Go's poller waits for, in place of `time.AfterFunc` | 1.1 context switches and 65 µs for each wake-up, against 5.3 and 150, in an empty program on a busy machine |
| The alarm looks 10 ms after the earliest possible crossing, and not at it. A slower surge was always seen that late | By arithmetic, 62 looks a second on 8 cores in place of 100 |
| A sample reads the container's files only if its memory has moved | Not measured |

Together, agent and keeper took 0.016 to 0.018 of the idle CPU on 8 cores, against 0.024 to 0.026 on another machine. On 30 cores they took 0.012 before and after.

## Tiny tasks

An idle node of one core, with a backlog of tasks of 20m, lent nothing for 55 s of 70. Each exit was charged for freeing its whole request, and each sweeper as a core of requests, so the node took itself for squeezed.
The damper then judged what reopening would gain by the one container that was left, which had much memory and little CPU. With all three mended, it started 2,600 tasks with no pause, against 307.

## What failed

| Tried | Outcome |
| --- | --- |
| A thread of idle priority on each core, which sleeps for 0.2 or 0.5 ms at a time, so that an idle core looks again for waiting batch | It **lost 0.08 to 0.13**, on 8 cores and on 30, and threads waited on other cores twice as much. The ordinary p99 fell by a tenth. Perhaps the kernel stops looking when a core's idle times are short |
| No sweeps until room is short | It saved 0.012, but two runs of seven then killed 7 and 5 containers in the rush, which lost 0.08 and 0.03 |
| Telling runtimes twice their request | About 0.03 more, in three runs whose spread is 0.05, while the host took less. Not kept: threads cost memory, and the count would no longer be what the user asked for. It deserves a longer run |

## What is left

At ordinary load on 8 cores: 0.05 to 0.07 of threads that wait while a core idles, 0.02 of tasks with fewer threads than they request, 0.015 each of unfilled room, sweeps and the agent, and 0.01 in the first second after the rush.
A deeper offer wins little of that: seconds with 10 cores of requests used no more than those with 9. The margins in the rush were not touched, since the tail there is already over its goal.

## The full runs

`tools/harvest --nodes 3 --seed 61` and `--cores 30 --seed 62`, at 6e563fb3, on a quiet virtual machine of 32 cores. Nothing was tuned on those seeds, and no run was void. The three nodes of 8 cores ran at once.
There was time for only one run on 30. p99 is over that alone, as the range over the services and the runs.

| | Kept | Of plain | Finished, of plain | Ordinary, rush | Ordinary p99 | p99 in the rush | Seconds over target in a row | Killed, needlessly, of starts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 cores: `cpu.idle` | 0.954, 0.955, 0.955 | | | 0.95-0.96, 0.95-0.96 | 0.63-0.85 | 1.17-2.26 | 2, 5, 4 | 0 |
| **Sublet** | **0.701, 0.729, 0.733** | 0.74-0.77 | 0.89-0.91 | 0.84-0.87, 0.04-0.06 | 0.67-0.88 | 1.03-1.31 | 2, 2, 2 | 1, 0, 172 |
| 0.3.0 | 0.403, 0.383, 0.394 | 0.40-0.42 | 0.43-0.46 | 0.46-0.48, 0.00 | 0.91-0.99 | 1.02-1.29 | 2, 2, 2 | 9, 9, 98 |
| 30 cores: `cpu.idle` | 0.932 | | | 0.94, 0.90 | 0.99-1.28 | 1.44-2.79 | 34 | 0 |
| **Sublet** | **0.760** | 0.82 | 0.93 | 0.87, 0.25 | 0.95-1.22 | 1.02-1.24 | 3 | 6, 0, 237 |
| 0.3.0 | 0.365 | 0.39 | 0.44 | 0.44, 0.03 | 0.85-0.99 | 0.90-0.99 | 1 | 27, 27, 134 |

Finished was 0.68 to 0.71 on 8 cores, and 0.75 on 30. Alone, the services were over target for up to 2 s in a row. On 8 cores every service kept its target beside Sublet. **On 30 the JVM's p99 in the rush was 45 ms, against 37 alone and a target of 40, which breaks a guard.**

**Kept did not rise on 8 cores, and on 30 its rise of 0.01 to 0.02 is within the noise.** The offer now loses nothing on 8 cores, but I had expected 0.75. 0.3.0 kept 0.05 less with these seeds than with the earlier ones, so they may be harder.
The rule before these changes was not run on them, so the full runs show no gain that is surely theirs. Finished rose from 0.76-0.80 of the plain cgroup's, with the same doubt.

## The real surge

`BenchmarkSurge` on 8 cores, in three alternating runs. **I ran the three cases at once, which was a mistake**: most runs report about 16 cores of outside work. Figures are the longest disturbance, in ms.

| `hugesurge` | 6e563fb3 | 0.3.0 |
| --- | --- | --- |
| Huge batch | 0, 100, 1,300 | No result in 100 s, 200, 900 |
| Mixed batch | 0, 500, 0 | 100, 100, 500 |
| Huge batch, and a frozen agent | 0, **7,700**, 2,000 | **2,400**, 1,800, 0 |

The 7.7 s would break the first promise, and the keeper shares the alarm that was changed here. The node also killed 7 to 14 containers before each surge, where 0.3.0 killed 0 to 3, and 7 and 12 in its first round.

So the case with a frozen agent was run again by itself: ten times each in turn, at 0705d4e5 and on 0.3.0. The node had 4 cores to itself, while other work kept 7 to 25 of the machine's other 28 busy. Times are in ms.

| Run | 0705d4e5: disturbed | Slowest request | Had its memory | Killed before | 0.3.0: disturbed | Slowest request | Had its memory | Killed before |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 400 | 50 | 796 | 5 | 300 | 73 | 1,031 | 1 |
| 2 | 200 | 61 | 629 | 4 | 200 | 76 | 1,196 | 0 |
| 3 | 0 | 32 | 786 | 4 | 400 | 53 | 1,108 | 2 |
| 4 | 0 | 35 | 777 | 6 | 500 | 62 | 689 | 3 |
| 5 | 200 | 48 | 781 | 6 | 400 | 69 | 761 | 0 |
| 6 | 0 | 53 | 823 | 4 | 0 | 84 | 902 | 4 |
| 7 | 200 | 47 | 786 | 4 | 200 | 86 | 1,622 | 0 |
| 8 | 0 | 61 | 680 | 5 | 200 | 48 | 740 | 2 |
| 9 | 0 | 27 | 733 | 4 | 500 | 63 | 878 | 0 |
| 10 | 0 | 48 | 751 | 4 | 0 | 62 | 716 | 0 |

Three earlier runs lost their logs to an accident. The first, of 0.3.0, had shown 0, 32, 731 and 2. The second, of 0705d4e5, had killed four before its surge; its times and the third's were never read.

**No run was disturbed for over 0.5 s**, and the kernel killed nothing. The state of every thread on those cores was read five times a second, and none was blocked at over three readings in a row.
So there was no stall to trace. The likeliest cause of the 7.7 s is the three cases running at once, but that is not proven, and 8 cores were not tried again. The stalls of 7 s in [the audit](stalls.md) did not show here either.

The kills before the surge were a bug: a new node took its containers for short-lived, and gave newcomers only a second to wait for room.
Five runs of later builds, two of them with traces, were disturbed for 200, 0, 0, 0 and 100 ms. The last three had the fix, and one such kill each.
