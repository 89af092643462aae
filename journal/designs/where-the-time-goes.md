# Where the time goes

The main job at full size, at 76b1e9b0, which is before the ushers. It has two halves: one real node through the rush, and a simulated fleet of 20,000.
Each ran on a virtual machine of 32 AMD EPYC cores with nothing else on it.

**The job is to fill idle cores, so its time is idle core-seconds. It takes 1.3 to 1.4 times the limit on the real node, 2.2 to 2.4 in its rush, and 1.5 in the fleet.**
The machines are not busy. Batch waits for the node's rule and for the kernel, and hardly at all for the brokers or the scheduler. No run broke a promise, but both halves broke guards.

## The table

Pairs are two runs. Fleet times are in seconds from when the first of the 6,000 checkout nodes begins to change. A level has changed once it has gone 90% of the way to where it settles.

| | Limit | Measured | Half | 90% | Last | The time up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Real node**, 110 s | 1,207, 1,184 idle core-seconds | Kept 0.756, 0.729 | | | | | |
| Before the rush, 30 s | 485, 451 | Used 435, 384 | | | | 38, 56 lost while threads queued on busy cores | |
| The rush, 50 s | 225, 230 | Used 94, 107 | | | | 60, 55 lost to the quota; 40, 33 to a grant of nothing; 13, 20 queued | Tasks drain from 25 to 4, and none replaces them |
| After it, 30 s | 497, 503 | Used 401, 387 | | | | 44, 45 queued; 41, 42 to the grant; 1, 20 to the quota | Batch is back after 3 to 4 s |
| **Fleet**, 300 s | Harvest of 0.861 | 0.568, 0.562 | | | | | |
| Services take their CPU | The load itself | | 1.8 | 2.6 | 13 | The scenario's ramp and stagger | The load's noise |
| Services take their memory | The load itself | | 3.6 | 4.4 | 4.7 | The same | The stagger |
| A node's offer of CPU shrinks | 1.8, 2.6 | | 1.9, 2.1 | 2.9, 3.0 | 19, 20 | Waiting for the load | The load's noise |
| Its offer of memory shrinks | 3.6, 4.4 | Ahead of the load | 2.2 | 3.0 | 3.8, 3.7 | The same | Their load came 1 s later |
| The scheduler sees that | The row above, and 1 ms | | 2.2, 2.3 | 3.1 | 3.8 | Brokers are 72% idle | The same |
| A node's last kill is sent | 3.6, 4.4 | 45,000 kills | 3.3 | 4.7 | 19, 17 | Waiting for the load | Kills go on: 303 nodes had one after 6 s, and the calm's rate explains about half |
| Its memory is back | | | 3.6, 3.5 | 5.0 | 19, 17 | Freeing small pages | The same |
| Its kills are seen | The row above, and 1 ms | | 3.6 | 5.0, 5.1 | 19, 17 | Brokers are 72% idle | The same. They were killed late, not heard late |
| Its killed work runs again | 120, when the ebb makes room | **Not within the run on 71% of nodes** (first run) | Never | Never | Never | Waiting for room for pages | Large tasks in small pages, by the replays below |
| The ebb frees the CPU | The load itself | | 5.5 | 6.4 | 29 | | The load's noise |
| The offer grows, and is seen | 5.5, 6.4 | | 15 | 29 | 88, 85 | Waiting for the node's rule. The scheduler sees it within 0.02 s | Not traced. Their load fell no later |
| Batch refills | 5.5, 6.4, to 0.91 of the idle CPU | **To only 0.51** | 19 | 55, 59 | 83, 82 | Brokers are 89% idle. 40,000 tasks wait beside open grants | Their load fell no later, and they are spread over the lab's processes |

| Single requests, in ms | Limit | p50 | p99 | With hollow nodes: p50, p99 | Goal for p99 |
| --- | --- | --- | --- | --- | --- |
| `shrink_seen` | A step of 100 | 152, 156 | 850, 880 | 126, 290 | 200 |
| In the surge: a fall, from its report to the scheduler | 1 | 21, 22 | 411, 508 | 19, 66 | |
| In the surge: from a kill until its memory is back | 20 | 57 | 984, 993 | Not simulated | |
| `kill_seen` | 1 | 25, 28 | 570, 700 | 14, 67 | 40 |
| `place` | 1 | 6.7, 7.0 | 355, 400 | 6.7, 29 | 15 |
| From a kill of the surge until its task runs again | | 22, 20 s | Never | 2.5 s, 122 s | |
| On the real node: the JVM's requests in the rush | 25, 37 alone (p99) | Not recorded | 42, 47 | | 40 |

| The surge's first 5 s, in cores | Has | Computing | In the kernel: sockets and files | Waiting for the disk | Waiting for a CPU | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Three brokers, with the ledger | 12 | 2.3, 2.2 | 1.0, 1.1 | 0.14 | 0.2 | 72% |
| The scheduler | 20, with the nodes | 1.2 | 0.5, 0.6 | Under 0.03 | 0.5, 0.7 | |
| 20,000 simulated nodes | 16 threads | 13.5, 13.7 | 1.2 | Under 0.03 | 0.5, 0.3 | 8%, and **none** from 2 to 4 s |

Those are from `/proc`, four times a second. The disk was busy for 18% of the time. The first run's CPU profiles of the 30 s around the surge say on what:

- **Brokers:** 36% in reading and writing TLS connections, 10% in collecting garbage, 9% in Go's scheduler, 4% in applying the log, and 2% in syncs.
- **The scheduler:** 17% in applying changes to the queue's store, 11% in its compactions, 12% in collecting garbage, 4% in TLS, and 2% in choosing nodes.
- **Nodes:** 66% in the real agent's step, a third of which solves the model of freeing memory; 13% in the simulated machine; and 6% in TLS. One node takes under a thousandth of a core.

## How the limits were counted

- **The real node** can give batch no more than its services leave, as read from their cgroups. The plain `cpu.idle` cgroup, which keeps no promise, [has kept 0.93](refilling-after-a-surge.md#the-full-runs). It was not run here.
- **The fleet's harvest** is bounded by the report's `ceiling`: perfect knowledge, and no kills.
- **A phase** need end no later than the load that causes it, node by node.
- **A request** needs a few messages of [12 µs](cost.md#the-roofline) and at most one commit, whose four syncs took about 0.15 ms each. The 14 to 20 ms that it takes instead match the brokers' own pacing:
  20 ms between a feed's messages, and up to 24 for a kill's commit. That is read from the code, and was not measured by changing them.
- **The brokers' CPU.** The surge's 5 s had 260,000 reports, 13,000 starts and 55,000 ends. At 12, 22 and 7 µs that is 3.8 core-seconds. They took 16, of the 60 that they had.

## The real node's runs

`tools/harvest --cores 30 --rush 0.85 --rush-for 50s --contenders sublet --json --trace FILE`, in turns with 0.5.0. A run takes 310 to 320 s.

| In order | Kept | Ordinary, rush | Finished | Starts, killed | Worst p99 over alone: ordinary, rush | The JVM's p99 in the rush (alone) | Seconds in a row over target (alone) | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0.746 | 0.83, 0.32 | 0.61 | 211, 9 | 1.48, 2.18 | **52** (24) ms | 6 (1) | 0.24 |
| 76b1e9b0, **void** | 0.696 | 0.79, 0.24 | 0.41 | 188, 2 | 1.96, 2.76 | 129 (47) | 9 (6) | 0.61 |
| 0.5.0 | 0.744 | 0.82, 0.38 | 0.58 | 211, 6 | 1.36, 1.71 | **50** (29) | 5 (1) | 0.18 |
| 76b1e9b0 | 0.756 | 0.83, 0.41 | 0.64 | 216, 7 | 1.26, 1.71 | **42** (25) | 3 (0) | 0.05 |
| 0.5.0 | 0.707 | 0.78, 0.42 | 0.63 | 258, 3 | 1.20, 1.08 | 33 (30) | 1 (1) | 0.01 |
| 76b1e9b0 | 0.729 | 0.79, 0.46 | 0.60 | 224, 2 | 1.30, 1.28 | **47** (37) | 6 (2) | 0.02 |

The two builds don't differ. **The JVM passed its target of 40 ms in four of the five runs that count, which breaks a guard.** Memory was never late by 0.1 s in those.

In the two runs of 76b1e9b0 that count, these shares of the idle CPU were lost. The first three, and the containers' own quotas, are [estimates](../../internal/lab/README.md#the-tables) of why cores stayed idle.

| Threads queued on busy cores | The grant was too small | Batch's quota | The agent and the keeper | Sweeps and starts | Outside | Containers' own quotas | Killed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.078, 0.103 | 0.067, 0.063 | 0.050, 0.064 | 0.013, 0.012 | 0.012 | 0.013, 0.010 | 0.006, 0.004 | 0.002, 0 |

## The fleet's runs

The question, written before the machine was borrowed: **does `rush` keep every promise at 20,000 nodes, and which phase of the surge holds its tail: the node's rule, the brokers, the scheduler, or the lab's own lack of CPU?**
One machine was enough, since hollow nodes take the lab's share out.

```sh
sublet bench scenarios/rush.yaml --history h --keep k      # 441 s with its judging, and 4 GB
go run ./internal/lab/judge/phases -group checkout -from 2m30s -for 20s h
go run ./internal/lab/judge/phases -group checkout -from 4m30s -for 90s h
```

| From a fresh clone | Promises | Harvest | Killed | Broken guards |
| --- | --- | --- | --- | --- |
| With `--profile` | Held, over 776,000 starts | 0.568 | 59,600 | `restore.cpu` p99 300 ms; `starved_when_calm` 13; `largest_tasks_finish_ratio` 0.38 |
| Without | Held, over 769,000 | 0.562 | 59,600 | The same, at 300 ms, 23 and 0.32 |
| `--hollow 24 --tail 3s` | Held, over 890,000 | 0.612, mostly copied | 67,500 | `restore.cpu` p99 400 ms; `calm_slowdown` 13.6; the largest tasks' ratios, 0.35 and 0.37 |
| A replay of 200 nodes | Held | 0.615 | 1,013 | None. Its tail lasts until all has ended, where a bench's is a minute |

None was void. `sublet demo --for 60s` ran too, and so did 3,000 nodes on one core, in which the judge blamed the product for nothing.

**Most of the requests' tail is the lab's.** Its eight processes of nodes get two threads each, so they can use 16 of their 20 cores, and the surge wants more.
2,000 and 4,400 nodes then waited for 0.5 to 1.2 s. With hollow nodes none waited over 27 ms, and the three p99s fell to a third, a ninth and a thirteenth. The replay, where deciding takes no time,
still has `shrink_seen` at 132 and 234 ms, so no faster broker can meet that goal.

**So is about 0.05 of the harvest, but it shows a weakness of the product.** In the first run the nodes also stalled as the fleet filled, and twice in the calm. Just before the surge, over half of a sample of checkout nodes
offered no CPU in both runs, against a tenth at most with hollow nodes. Only the other half count in the row for the offer of CPU. To check, I froze the process of 100 nodes three times for 0.6 s. All 100 closed,
and the fleet lent a quarter less for the next 25 s, mostly with the bound `history`. `starved_when_calm` broke too, but the machine seems also to have paused by itself in that run. Why the full runs' nodes stay closed for longer was not traced.

**The long disturbances of CPU are not the lab's.** The run with hollow nodes has them too, of up to 400 ms.

**The refill waits for room for pages.** I had expected the queue or the pace of placing. But a task of 2 GiB waited 24 ms at the median, one of 6 GiB 50 s, and one of 12 GiB 180 s. A minute after the ebb, checkout offered 152,000 cores and used 50,000.
In a bench of 100 nodes, 40 s after the ebb, 28 of 30 checkout grants had room for 2 cores and 6 GiB, and none for that much in small pages. Replays of 100 nodes, once each:

| | Harvest | Refill: half, 90% | Killed work runs again |
| --- | --- | --- | --- |
| `rush` | 0.616 | 20, 55 s | Some never |
| Every task can turn 97% huge | 0.711 | 11, 34 s | All, by 130 s |
| Only the tasks of 2 GiB | 0.738 | 10, 32 s | All, by 125 s |

Part of that loss is the scenario's. Its backlog counts waiting tasks, so those that fit nowhere keep out new ones that would fit.

## What to speed up, in order

1. **Batch's threads on a real node**, which queue on busy cores or are held by the quota: 0.13 to 0.17 of the idle CPU. The services' p99 must fall with it. This is the ushers' job.
2. **Room for large tasks and small pages:** about 0.10 of the fleet's harvest, half of the refill's time, and the killed work that never runs again. Give the scenario a backlog for each size first, to see how much is real.
3. **The grant in the rush and just after it:** 0.06 to 0.07 on the real node. It is mostly zero while 4 to 5 cores are idle. In the fleet, a tenth of the offers take over 20 s more than the load to come back.
4. **Reopening after a late agent:** up to 0.05 of the fleet's harvest, and a guard.
5. **The agent's step, and the lab's threads.** The step is two thirds of the simulated nodes' CPU. With a third thread for each process, or a cheaper step, the full `rush` might measure the product's tail. Neither was tried.
6. **The brokers' pacing**, for `kill_seen` and `place`, whose p99s with hollow nodes are under twice their goals. It is milliseconds in phases of seconds, and gains no harvest.

## Again, with the ushers

The real node at 49c3c9dc, on the seeds 71 to 73, in turns with 0.5.0. The limit is the idle CPU, and each cell is the range of three runs in thousandths of the whole run's. The fleet was not run again.

| | Kept | Ushers | Other time outside any cgroup | Agent and keeper | Sweeps | Offer | Quota | Queued | Killed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 740-765 | | 10-21 | 13-14 | 11-12 | 56-72 | 45-52 | 66-81 | 0-8 |
| With ushers | 848-871 | 51-57 | 17-19 | 15-16 | 13-14 | 18-23 | 0-3 | 3-6 | 6-9 |
| Of that, in the rush | | 34-36 | 8 | 4-5 | 0-1 | 13-17 | 0-2 | 0-1 | 2-6 |

So the job takes 1.15 to 1.18 times the limit, and 1.5 to 1.8 in the rush. The machine no longer waits: what is left is mostly [the ushers' own calls](ushers.md#what-stands-in-the-way), and then the rush's lean offer.

## The fleet again: the tail, and three failures at once

The questions, written before the machine was borrowed: **with cheaper simulated nodes, what is the product's own tail at 20,000 nodes, and which of the brokers' pauses holds it?
And do starts go on at 20,000 and 50,000 nodes when the surge, late grants and a lost leader come together?** Neither fits on two cores. One machine of 32 answers both.

The hosts took 0.4 to 9 of its cores, and the first machine was swapped for that. **Every row is one run**, so differences of under a half mean little.

**The three failures pass at both sizes. The tail misses all of its goals, and the lab still holds much of it.**

| `rush`, whole and in full | Promises | Harvest, of a ceiling of 0.86 | `shrink_seen` p50, p99 | `kill_seen` | `place` | Brokers |
| --- | --- | --- | --- | --- | --- | --- |
| 76b1e9b0, above | Held | 0.56-0.57 | 152-156, 850-880 ms | 25-28, 570-700 | 7, 355-400 | 1.4-1.5 cores |
| Now, **while the host took 9 cores** | Held, over 834,000 starts | 0.68 | 182, **620** | 112, **610** | 23, **136** | **2.25** |
| Goal | | | 200 | 40 | 15 | 1.2 |

Ushers and the rule of admission came between the two. The run broke the guards `starved_when_calm` (19), `starts_when_squeezed` (1,343) and the largest tasks' finishes (0.48). It was not repeated on a quiet host.

### Three failures at once

`three-failures` and `three-failures-50k`. The pause is the longest time in which no node started a container. The goals are no violation, none killed for a lease, and 3 s.

| Nodes | Run | Promises | Killed for a lease | Pause | Cause, and what changed |
| --- | --- | --- | --- | --- | --- |
| 400 | As it was | Held | 0 | 2.6 s | The delay's onset |
| 2,000 hollow, with arrivals | As it was | Held | 0 | **7.6 s** | The client's window, below |
| The same | With that fixed | Held | 0 | 0.5 s | |
| 50,000 hollow | | **Void** | **127** | 0.8 s | The lab ran out of ports in the second failover. Each process of nodes now has its own address |
| The same | With that fixed | Held, at 5,043 starts a second | 0 | 0.7 s | |
| 20,000 in full | The host took 8 cores | **14 `over_grant`** | 0 | 2.6 s | Simulated agents waited 2 s for a CPU, below |
| The same | Nodes step in turn; the host took 4 | Held | 0 | 1.9 s | |

Both runs that held broke guards: `starts_when_squeezed` (1,043 and 380), and `calm_slowdown` with hollow nodes, or `starved_when_calm` (3) and the largest tasks' finishes in full. Those were not traced.

**The window.** With answers 3 s late, the window is a pace: 800 requests for each 100 ms. The bench's 10,000 probes a second filled it, and so do the retries after a failover. I first took that for the lab's fault,
but nothing kept any room for new work, so half of the window now does. A second fault was beside it: a window that widened counted each request for 250 ms, which cut a far scheduler's pace from 7,000 a second to 4,400.

**The pause flatters it.** At 20,000 nodes starts fell under 150 a second for 12 s after the leader was cut off, and `place` p99 was 20 s. Probably the unanswered requests reached their bound of 51,200; that was not checked.
At 50,000 they fell to 126 a second at the ebb, when 98% of requests were stale: placement favours nodes whose grants are rising, and each rise is a new version. The queue grew to 262,000 under the delay.
The next step is to leave a node alone while its versions change faster than answers come.

### The simulated node

| Change | Gain by itself |
| --- | --- |
| The model of freeing memory is solved once for a reading, and keeps its prices and order | A replay takes 32 s, not 36, and its history is the same byte for byte. The model fell from 26% of a node's CPU to 16% |
| With that, a timer's goroutine gets its stack at once | 14% of a node's CPU for the two, at 400 nodes |
| Only costly containers are looked up at each step | That was 9% in a profile at 20,000 nodes. Not timed afterwards |
| Nodes step in turn, and leave a thread to their connections | `place` p99 from 335 ms to 69, and the longest kill from 2.6 s to 0.8 |
| The heap is in huge pages, and is collected seldom | 5% at 400 nodes, and 8% at 20,000. With turns, `kill_seen` p99 from 670 ms to 205 |
| A third and a fourth thread for each process | Not measured alone |

**A third thread and a cheaper step were not enough.** That run had 7 `over_grant`. The five that it listed were nodes that had waited 2 to 2.6 s in all, which is under the 5 s from which the judge excuses one, and the judge stays as it is.
The lab was short of CPU, and Go is unfair then: timers refill a thread's own queue, while goroutines that overflowed to the shared one, and those that the network woke, wait.

**`rush` still does not fit on 16 cores**, and was not tried there. Its nodes take 15 cores, against 14 before: they now keep better time, and harvest 0.76 in place of 0.60. The profile is flat, and most of it is cache misses and the
rule's own questions to the model. To halve it, the rule would have to ask less often, which changes its decisions.

### The product's tail

`rush` cut to 78 s with its surge at 62, so that the surge counts for seven times as much as in the whole run. Times are in ms.

| | `shrink_seen` p50, p99 | `kill_seen` | `place` | Brokers: cores, MiB |
| --- | --- | --- | --- | --- |
| In full, 616bb9a6 | 320, 1,580 | 124, 1,300 | 16, 650 | 2.6, 1,211 |
| In full, with the changes above and the new pauses | 152, 460 | 59, 205 | 11, 28.5 | 2.8, 1,393 |
| Hollow, with the old pauses | 122, 218 | 35, 184 | 8.8, 122 | 2.4, 1,562 |
| Hollow: feeds 5 ms apart, kills wait 8, batches 2 apart, and the offer follows a ramp | 110, 178 | 22.5, 188 | 7.9, 114 | 2.3, 1,551 |
| Hollow, with the old pauses and `GOGC=500` | 120, 184 | 16, 150 | 8.3, 61 | 2.0, 4,159 |

**The pauses set the medians, and not the tail**, which was my guess. In the hollow runs every kill over 40 ms, and 94% of the starts over 15, came in the surge's six seconds, with up to 20,000 kills and 10,000 starts in one.
About half of that wait goes with collecting garbage. The rest was not traced, and those runs' host took 2 to 4 cores.

| Option | Gain | Cost | |
| --- | --- | --- | --- |
| A feed's messages are 5 ms apart, not 20, and a kill waits 8 ms, not 24 | About 12 ms of each median | None that shows | Kept |
| Batches 2 ms apart, not 4 | At most 1 ms | More syncs | Dropped |
| [Brokers put collections off for a surge](../patches/collecting-after-a-surge.patch) | At most the row for `GOGC` | Their peak went from 1.4 GiB to 2.7, just when losing one hurts most | Dropped. `GOGC` does it |
| [The offer follows a ramp](../patches/following-a-ramp.patch) | A seventh as many spells of `shrink_seen`, but in a replay the same p99 of 144 ms | 0.00 to 0.01 of the harvest, which is within a small replay's noise. Looking a step ahead cost 0.01 to 0.02 | Dropped |

I ran each pause alone at 1,500 nodes, twice, on two shared cores. Like runs differed by more than the changes did, so only their sum is known.

**What stands in the way.** `shrink_seen` counts from the start of the step that shows the fall, so a spell of two steps is over 200 ms at any speed, and one reading's noise is 0.8 core, or 2 of the offer.
The brokers get 31,000 reports and send 18,000 orders a second, of which 13,300 each way are renewals, and 30% of their CPU is system calls. So 1.2 cores needs [a longer beat](cost.md#not-built), and no shorter pause.

### Overload, at full size

Hollow nodes, with three or four runs side by side on that machine. Ten thousand of them need 0.5 core on each broker.

| | Measured | Goal |
| --- | --- | --- |
| 10,000 nodes, 0.15 core for 60 s | None killed | None, at a half |
| 0.1 core | All linked 1 s after the end. 85,000 of 191,000 were killed | Linked in 10 s |
| A cold start of 20,000, on 0.5 core | All linked in 35 to 40 s | 60 s |
| One pool floods: another's `place` p99, on 500 nodes | 61 ms | 100 |
| All restart at the surge's peak, on 0.5 core | None killed; back in 11 s | |
| The same on 0.3, twice | **40,000 and 58,000 of about 150,000 killed; back in 39 and 43 s; 1 and 2 `lost`** | None; 15 s |

The two `lost` that were traced had started just before the restart, which cut off their answers. The scheduler asked again every 5 s, and was told "unavailable" each time until the run ended 70 s later.
So a broker shed a retry as it did a new start, although the container ran already. It now never sheds a request for a container that its node has. [Three later runs](control-plane-of-0.6.0.md#overload) lost none.

### The restart on a small broker

At 0063e3cd, 10,000 nodes took 21 to 23 s to come back to three brokers of 0.3 core, and 5 to 7% of batch was killed. The first 5 s had no links, and then about 570 came each second.
The brokers' profiles of the 30 s after one restart have 25.5 core-seconds, of the 27 that the quota allowed.

| | Core-seconds |
| --- | --- |
| TLS handshakes, which is 0.9 ms for each node | 9.0 |
| Of that: the key exchange, which a resumed session needs too | 1.8 |
| Of that: certificates and signatures, which it does not need | 2.3 |
| Applying the log | 3.4 |
| Receiving and answering reports | 3.5 |
| The scheduler's calls | 1.4 |
| Collecting garbage | 1.4 |

Being back in 15 s leaves 10 s after the election, or 9 core-seconds, and the handshakes alone take those. If every session resumed, that would save about 2 s of the 7 that are lacking.
An agent also dials another broker first on purpose, since its last may be frozen. So no small change reaches the goal, and none was tried. It needs a cheaper way back than a handshake, or 0.5 core, which killed nothing.

## The real node, with one rule of admission and the tighter breaker

18e6bc69 ran in turns with 616bb9a6, five times. Four runs were void, since the host was busy or the services missed their target alone. This is the other, on seed 82, in thousandths of the idle CPU.
Its host took 0.2 core, and the plain cgroup kept only 885.

| | Kept | Ushers | Other time outside any cgroup | Agent and keeper | Sweeps | Offer | Queued | Killed | Containers killed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 616bb9a6 | 844 | 62 | 35 | 17 | 13 | 12 | 7 | 2 | 4 |
| 18e6bc69 | 841 | 63 | 34 | 16 | 14 | 20 | 6 | 0 | 0 |

The job still takes 1.19 times the limit. The worst p99 over that alone was 1.03, and 0.88 in the rush, against 0.96 and 1.04. In the void runs the new and the old build kept 846 and 837, 65 and 84, 225 and 340, and 866 and 818.
In the worst of those the new one killed 8 containers needlessly, and the old one 1. [The ushers' calls](ushers.md#attempts-to-make-them-cheaper) still stand in the way.

## The real node of 0.6.0

Each row is one run of the headline, in thousandths of the idle CPU. Seed 81 ran at 0063e3cd, and the others at b810a025, whose node also closes while its slow containers get little of what is idle. The host took at most 0.08 core.
Three machines were turned down before any run, since their hosts took 0.7 to 1.1 cores under a full load.

| Seed | Kept | Ushers | Other time outside any cgroup | Agent and keeper | Sweeps | Offer | Quota | Queued | Killed | 0.5.0 kept | Plain kept |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 81 | 796 | 57 | 25 | 15 | 13 | 33 | 30 | 14 | 0 | 747 | 933 |
| 82 | 794 | 53 | 17 | 14 | 16 | 20 | 7 | 7 | 65 | 751 | 928 |
| 83 | 858 | 55 | 18 | 16 | 18 | 17 | 8 | 7 | 0 | 740 | 941 |
| 83, with ushers that move only batch | 824 | 16 | 19 | 14 | 16 | 10 | 72 | 20 | 0 | | |
| 87, with a rush to 90%, at b810a025 | 820 | 51 | 20 | 15 | 16 | 6 | 44 | 14 | 0 | | |

**The median fell from 0.86 to 0.80, and the two low runs have different causes.** Seed 83 is like the earlier runs.

- On seed 81 the services' requests became dearer beside every contender, and took 90% of the node in Sublet's rush. The quota and the offer held batch back. One start ended as `node_fault`, and its detail was not kept. That was before [a refused move](../bugs/lent-priority-refused-a-move.md) was tried again, which may be its cause.
- On seed 82, 20 containers were killed for memory, 18 of them needlessly, and a service waited 0.35 s for memory. 0.5.0 killed 2 in the same run. The kills' times and details were not kept, and the run was not repeated. **This is open.**

The runs with `--arrivals 0.7` were at 0063e3cd (seed 84) and 916b0471 (85 and 86), so they are older than that change of admission. They kept 0.82, 0.84 and 0.78 with no kill, and 0.5.0 kept 0.75, 0.70 and 0.72. By chance, 0.84, 0.78 and 0.68 of the ordinary idle CPU arrived.
The TCP figures are from 0063e3cd, the large heaps from 916b0471, and all the rest from the code of b810a025.

The baseline, d51c99a, could not take part: the benchmark's client refuses a scheduler of 0.3.0 or earlier.
A first run of all twelve cases of `BenchmarkSurge` with ushers lost the figures of seven, since only the end of its output was kept. The four of those with a surge of memory ran again.
Four earlier runs of `tools/time-task` had no 0.5.0 beside them. Two were like those in the manual, or a little better. In the other two the host took 0.4 to 0.5 core, and the node ran 115 and 81 short tasks a second.
