# The price of a kill counts watches, and keeps up with forks

**Problem.** [The surveys](../bugs/shared-mappings-were-slow-to-free.md) that price a kill had two gaps. They took watches of epoll and inotify for cached names, which cost a kill nothing.
And they rest for twenty times their own length, so a task with thousands of processes could fork on, unpriced, for seconds.

All figures are of one run each, on a busy virtual machine with Linux 7.3 and cgroup v1.

## Watches

| Killing | Core-seconds | µs a watch |
| --- | --- | --- |
| 1,000 epolls of 1,000 files | 1.04 | 1.0 |
| 50 epolls of 15,000 files | 0.92 | 1.2 |
| One inotify instance that watches 100,000 files | 0.11 | 1.1 |
| 10 that watch the same 30,000 | 0.33 | 1.1 |
| 100 that watch the same 3,000 | 1.95 | 6.5 |
| 1,000 that watch the same 300 | Not made and killed within 20 s | |

We had guessed that an inotify watch is simply dear. It is as cheap as epoll's, until many are on one file: the cost then grows with the square of their number. So no price for a byte of the kernel's memory fits.

| Option | Why not |
| --- | --- |
| A cap on inotify in each container's user namespace | Bare commands and most lent pods have none, and would lose inotify altogether. Epoll has no such cap. And 16,384 watches on 16 files would, by that rule, still take about a second |
| All of the kernel's memory that is unexplained counts as costly | Cgroup v1 tells names from watches only by dropping them, which drops file cache too. Every build and `find` would pay |
| **Count them** | Chosen. It is the same for every driver and both versions of cgroups, and refuses nothing |

The pass that counts mappings now also reads each epoll and inotify instance in `/proc/PID/fdinfo`, at 2 to 4 µs a watch. `kcmp` tells which of them forked processes share.
It runs when the unexplained memory has moved by 0.5 MiB, and no longer 2 MiB, since so much is 6,000 inotify watches.

A task that set out to watch 300 files 1,000 times over was killed at a price of 1.3 core-seconds, before any surge. Under 0.5.0 it ran on, as did one with three million epoll watches.

**What is not seen.** An instance that is in no process's table of files, because it is on its way through a socket, or only a thread with a table of its own has it. Nor are inotify's queued events.

## Forks

| Option | Why not |
| --- | --- |
| Price all growth since the last survey at 10 core-seconds a GiB | 500 of `sleep` would seem to cost several times what they do, and a small node kills for that at once |
| Raise `pids.max` step by step | A fork would fail, and it bounds no mappings |
| Surveys with no rest | A task could keep a core of the agent's busy |
| **Hold the container until the surveys catch up** | Chosen. Nothing is killed on a guess |

A container is held, by the quota of a pause, once the kernel's memory for it is 16 MiB over what has been priced, and an eighth of that. On cgroup v2 names are left out.
One that passes its highest mark by an eighth need not wait for the rest, so a first rise is held only while it is read. A count can wait for a lock that the held container has, so that runs for a tenth of a long count.

What is left is one step: the container runs for up to 100 ms before a reading sees its growth. No budget is kept for that, since on 2 cores it would be the whole budget.

| Seconds, as a task on 3 cores | 0.5.0 | Now |
| --- | --- | --- |
| A shell loop of 2,000 commands | 2.3 | 1.9 |
| 3,000 of `sleep` under `xargs -P500` | 3.2 | 2.9 |
| Making 30,000 files | 1.2 | 1.3 |
| `make -j30` of 60 files | 0.6 | 0.6 |
| Eight Python pools of 32 over 300 MiB | 1.4 | 1.5 |
| Node.js with 8,000 inotify watches | 9.7 | 10.4 |
| A JVM that starts 1,500 threads | 2.0 | 2.2 |

**Cost.** A task that makes hundreds of thousands of watches waits for their counts. One made about 700,000 of epoll's in 5 s, where it had made three million.

**Tests.** `TestEpollWatchesAreOverhead`, `TestInotifyWatchesCountOnceAndMoreWhereTheyShareAFile`, `TestTheForksOfALargeTaskCountWithinASecond`, `TestATaskThatForksAgainWhileSurveysRestWaitsForTheNext`,
`TestAContainerHasNextToNoCPUUntilItsForksArePriced`, `TestATaskThatLooksUpFilesIsNotHeld`, `TestATaskWaitsForItsCountButForOneStepInASecond`.
