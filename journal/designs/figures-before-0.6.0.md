# Figures on a real kernel before 0.6.0

These were in the manual until [they were measured again](where-the-time-goes.md#the-real-node-of-060). All are from AMD EPYC virtual machines with cgroup v1. Misses are in bold.

## Beside real programs

`tools/harvest --cores 30 --rush 0.85 --rush-for 50s`. Each cell is the median and range of three runs, on the seeds 71 to 73, in turns with 0.5.0. No run was void.

| | Sublet | 0.5.0 | Plain `cpu.idle` | Goal |
| --- | --- | --- | --- | --- |
| Kept | **0.86** (0.85-0.87) | 0.76 (0.74-0.77) | 0.93 (0.93-0.94) | 0.92 |
| Kept in the rush | **0.59** (0.57-0.66) | 0.37 (0.33-0.41) | 0.92 (0.91-0.92) | 0.85 |
| Finished, over the plain cgroup's | **0.84** (0.81-0.97) | | 1 | 0.97 |
| p99 | 0.84 (0.82-0.86) | 1.31 (1.29-1.38) | 1.32 (1.29-1.33) | 1.0 |
| p99 in the rush | 0.98 (0.76-1.03) | 1.54 (1.44-1.68) | 2.70 (2.55-2.85) | 1.10 |
| Seconds in a row over the target, which are 0 to 3 alone | 0 | 3 (2-3) | 31 (13-34) | One more than alone |
| The CPU of agent, keeper and ushers, over the idle CPU | **0.071** (0.066-0.072) | 0.014 | | 0.03 |
| Killed, and how many of those needlessly | 5 of 760, 3 | 7 of 667, 2 | 0 | |

The ushers took 0.3 to 0.4 core, and 0.8 in the rush. This machine's interrupts are dear, and [a move cost a fifth as much](ushers.md#what-a-move-costs) on another.
In two of the rushes, the same requests took 87% of the node beside Sublet, which *kept* does not count against it. The machine shows no hyperthreads, so its ushers move all threads [by default](../../docs/ushers.md#the-setting).
These runs are older than the present rule of admission and the ushers' tighter breaker. With those, [the one valid run of five](where-the-time-goes.md#the-real-node-with-one-rule-of-admission-and-the-tighter-breaker) kept 0.84 on a busier host, as did the older rule, and killed nothing. Its p99 was **1.03**, and 0.88 in the rush.

On 8 cores with a rush to 90%, three short runs (`--nodes 3 --quick --warm-up 12s --phase 8s --rush-for 15s`) kept **0.75-0.77**, where the goal is 0.88, and 0.65-0.68 with no ushers. They kept 0.17-0.21 in the rush, with its p99
at most 1.2 times that alone. On another machine such a rush kept the services **over their target for 10 to 15 s**, as it did beside 0.5.0, and for 5 s with no batch.

The hard cases have [few valid runs](are-the-ushers-safe.md#the-hard-cases), on 3 or 8 cores. The worst p99 over that alone, at the ordinary load and in the rush, was 0.78 and 0.73 with short requests.
It was **1.1 to 1.65** and **0.8 to 1.6** with a chain of five services, and **0.9 to 1.1** and **1.1 to 1.7** with pinned threads.
With ushers that move only batch, which is the default on hyperthreads, one short run on 30 cores kept 0.84, and 0.42 in the rush. Its ordinary p99 was 1.32 times that alone.

`tools/finish-heaps` runs Go, Node.js, a forked Python pool, a JVM and DuckDB, with requests of 1 and 4 GiB, where a service has requested 90% of the memory. In one run on 2 cores and 40 GiB,
all 20 tasks finished, and none was killed to learn its pages. A JVM of 16 GiB finished by itself.

`BenchmarkSurge`, in `internal/node/daemon`, times a surge on a real kernel. With a frozen agent on 4 cores, the service was disturbed for 0 to 0.4 s in [ten runs](refilling-after-a-surge.md#the-real-surge),
and under 0.3.0 for 0 to 0.5 s. One earlier run, beside two others on the machine, took **7.7** s.

## Jobs

| What | Figure | Goal | How |
| --- | --- | --- | --- |
| The example's ETL, over GNU parallel's time | **1.40** on a node of 8 cores, and **1.21** on 2 | 1.2 | `go test ./examples -v -run TimingOf -timings 3` |
| Python's `map` over 10,000 items | 4.2-4.5 s | | The same, on 8 cores. `ProcessPoolExecutor` takes 4.8-5.2 s, or 3.2-4.0 in chunks of 100 |
| One TCP connection, over the host's | 1.0 at 10 Gbit/s. With no limit on the link, **0.5-0.6** up and **0.7**-1.2 down | 0.9 | `go test ./internal/node/daemon -v -run SpeedOf -speed-runs 3`, on a busy machine |

## A task's own path

`tools/time-task BIN`, three runs in turns with 0.3.0, on a quiet machine with a real agent. The agent has since gone back to sampling the memory of young containers, which these runs lack.

| | 0.3.0 | Now | Goal |
| --- | --- | --- | --- |
| The CLI starts | 38-43 ms | 16-21 | |
| `sublet run -- true`, median | 203-225 ms | **84-87** | 80 |
| A log line's delay, median | 272-299 ms | 1.6 | 100 |
| The CPU of agent and keeper for a short container | 10.0-10.9 ms | **8.3-9.3** | 5 |
| Theirs with 100 containers and no service | 4.7-5.5% of a core, 62 MiB | **5.7%** for their first 30 s, then **2.3%**, once on a busy machine; 52-53 MiB | 2%, 60 MiB |
| Standard output | 6 MB/s | 325-331 | 200 |
| `job fetch` of 500 MB from S3 | 8.4-10.0 s | 1.6-1.7 s, **1.5-1.9** times a direct read | 1.5 times |
| Short tasks a second, on a node of 4 cores | 116-131 | **108-116** | |
