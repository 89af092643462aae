# The control plane of 0.6.0, at full size

## The questions

They were written before any machine was borrowed.

One machine of 32 cores, with nothing else on it, answers these:

1. When all brokers restart at the surge's peak, with 0.3 core each for 10,000 nodes, is any start still reported as `lost`? How much batch is killed?
2. What do `rush`, `churn` and `churn-fast` reach at 20,000 nodes, in turns with 0.5.0? Do the three failures at once still pass at 20,000 and 50,000?
3. How does useful work fall with overload, in turns with 0.5.0?

Runs on 32 cores have left two that only several machines can answer:

4. What is the surge's tail when 20,000 nodes that are simulated in full are not short of CPU?
5. Does `outlived_lease` show again on many machines, now that the bench measures their clocks?

## The answers

1. **No start was lost**, in three runs. 5 to 7% of batch was killed, where it had been 26 to 40%. The goal is none.
2. The tail is at most a third of 0.5.0's, and **misses every goal**. `churn` rose, `churn-fast` is level within its noise, and the three failures pass.
3. Links survive seven times overload in two runs of three. **Between 2.7 and 4 times, 0.5.0 does more work.**
4. **Not answered.** The tail was no shorter on nine machines, but their hosts were busy, and their packets pass through tunnels.
5. **Probably clocks.** They were up to 31 ms apart, where the failed run had allowed 10 and had seen 11 to 12. The repeat was void for that, so this is still an inference.

[The manual](../../docs/figures.md#the-control-plane) has the ranges, and [another page](control-plane-figures-before-0.6.0.md) the figures that they replace.

## The builds

The runs on one machine are of 0063e3cd, and those on several of b810a025. The brokers, the ledger, the link and the client are the same in both. Between them, 1ca56821 changed when a node with ushers closes.
In the cut `rush`, the guard `starts_when_squeezed` then fell from 1,234-2,641 to 1-3, which still breaks it. 0.5.0 ran with its own lab, whose nodes are dearer.

The first machine was given up, since its host took 6 to 10 of its 32 cores. "Stolen" below is the mean of the cores that the second's host took.

## One machine

| In order | Stolen | `shrink_seen` p50, p99 | `kill_seen` | `place` | Brokers: cores, MiB | Harvest | Finished a second | Longest wait of a node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cut `rush`, 0.5.0. **One `over_grant`** | 1.7 | 335, 1,860 | 210, 1,540 | 12, 870 | 2.12, 1,438 | 0.54 | 2,278 | 1,174 |
| Now | 2.5 | 166, 570 | 72, 310 | 13, 102 | 2.69, 1,442 | 0.74 | 3,129 | 389 |
| 0.5.0 | 3.1 | 280, 1,920 | 180, 1,600 | 19, 920 | 2.59, 1,238 | 0.48 | 1,943 | 863 |
| Now | 0.6 | 166, 520 | 70, 285 | 9, 64 | 2.41, 1,472 | 0.75 | 3,221 | 299 |
| 0.5.0 | 1.0 | 240, 1,800 | 210, 1,740 | 11, 800 | 2.52, 1,227 | 0.52 | 2,115 | 1,427 |
| Now | 1.4 | 148, 400 | 90, 345 | 11, 128 | 2.62, 1,482 | 0.74 | 3,311 | 436 |
| Whole `rush` | 4.2 | 162, 495 | 43, 225 | 10, 52 | 2.30, 1,592 | 0.72 | 1,641 | 477 |
| `three-failures` | 0.8 | 3,100, 4,650 | 6,200, 7,600 | 3,200, 16,800 | 2.64, 2,322 | 0.69 | 1,862 | 335 |
| `three-failures-50k` | 2.8 | 3,150, 7,600 | 6,100, 7,700 | 3,050, 8,000 | 5.17, 3,714 | 0.63 | 3,941 | 200 |

Times are in ms. The seeds were 5301 to 5310. Both releases broke the guards on `slo_miss` and the largest tasks in the cut copy, where the surge counts for more and large tasks can't finish.
The whole run broke `starved_when_calm` (14) and `starts_when_squeezed` (1,350).

| Finished a second, in order | 0.5.0 | Now | 0.5.0 | Now | 0.5.0 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| `churn` | 17,045 | 21,056 | 16,628 | 22,917 | 14,606 | 21,458 |
| `churn-fast` | 51,631 | 51,939 | 56,182 | 52,027 | 60,608 | 58,564 |

`churn` now kills 5,100 to 6,900 containers, against 1,900 to 2,600, and its brokers take 5.0 to 5.4 cores, against 3.3 to 3.9. Both releases broke the guard on slowdown there.

**The pause still flatters the three failures.** While grants were late, most answers were refusals of stale versions. From the surge on, the 50,000 nodes started 1,400 to 4,300 tasks a second, of the 5,000 that arrived,
and the 20,000 fell to about 400 a second again for 15 s after the second failover. The report's `placing_gap_ms`, which probes single nodes, was 9.9 and 18.4 s.

**An outage of 10 s killed 19 containers**, 12 and 13 s after it began, while the host took 4.4 cores. The brokers were started at 10 s, and renewals came back at 14. Which nodes those were was not traced.

## Overload

| All restart, on 0.3 core | Killed for a lease | Of | Back in | `lost` |
| --- | --- | --- | --- | --- |
| Now | 7,049; 9,802; 6,506 | 150,855; 144,691; 136,398 | 23, 21, 22 s | 0 |
| 0.5.0 | 110,613; 112,496; 112,871 | 154,122; 157,083; 161,381 | Never | 106,988; 98,504; 130,482 |

Why fewer are killed than before is not known: the machine differs, as well as the fix for retries. [What stands in the way](where-the-time-goes.md#the-restart-on-a-small-broker) is the handshakes.

The other trials all passed. A stuttering agent with a lapsing lease disturbed a service for at most 1.1 s, on 8 seeds. With 4,200 `ReadEnds` of one pool waiting, another lost nothing, and its `place` p99 was 154 ms.
3,000 nodes on one core gave no violation. A queue of 5 million tasks took those of 194 teams of 200, was taken over in 0.2 and 0.3 s, and restarted whole in 14.5 s, with no job missing.

**The first five runs were void, by my mistake.** They shared one machine's ports, so the simulated nodes spent their CPU in `connect`, and never all linked. That held for 0.5.0 too.
The one report that I read had 9,811 `lost`, 2,456 `outlived_lease` and 59 `over_grant`, and did not call itself void. The lab had seen waits of only 1.9 s. With a network namespace for each run, the same trial was clean.

## Several machines

The cut `rush` had a machine of 8 cores for the scheduler, one for each broker, and five for the nodes. Those five were about a third busy, but their hosts took 0.5 to 1.5 cores each, and that of one broker 2.3 to 2.5.

| In order | Result |
| --- | --- |
| Cut `rush` | Held. The three p99s were 445, 375 and 295 ms, and nodes waited up to 325 ms for a CPU. Clocks were up to 7.7 ms apart |
| The same | **Void**, by my mistake: it began on the ports of the run before, and read that one's clock |
| The same | Held, with 690, 410 and 245 ms. Nodes waited up to 301 ms |
| The same | **Void**, by my mistake: one part was given another start |
| `rush-250k-faults`, on 57 machines, with the default `--clock-error` of 10 ms | **Void**: 6 of 25 clocks were over that, and the worst was 31 ms off. It was not judged, and not run again with a wider allowance. By its progress lines, the last node held a grant 12 s after the restart, and about 2,000 containers were killed around it |
| `rush-250k`, cut, with `--clock-error 50ms` | **Void**, with no violation. One machine, whose host took 3 of its 8 cores, lost nearly all of its 10,000 links, and 25,911 containers were killed for their leases. The scheduler, whose host took 2 cores, started almost nothing for the first 70 s. Neither was traced |
| The same, without the two machines that had lost most to their hosts, and with the scheduler on a quiet one | Held, over 3,950,000 starts. It broke `starts_when_squeezed` (2,348) |

With an allowance of 50 ms, the last run could not have shown the old `outlived_lease`, so it says nothing of that.

**Left open: the scheduler of 250,000 nodes stalls.** In the last run, its figures for lent cores and waiting tasks were the same at 2:10 and 2:20, and the running containers fell by 210,000 in those 10 s. Its host took only 0.1 core, and its log has no warning about it.
The void run's first 70 s looked alike. A stalled tunnel would show the same, and nothing that was recorded tells the two apart.

That pool ended at most 21,400 tasks a second, where earlier runs started 22,000 to 30,000, and held 1.7 million containers against 2.7. The builds were not run in turns, so the machines may be the cause.
