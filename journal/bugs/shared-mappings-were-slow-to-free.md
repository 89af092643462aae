# A task with little memory took ten seconds to free

**Found by** the independent test of the node.

**How it showed.** 750 workers each read one mapped file of 200 MiB, and held 375 MiB. A service then waited 6 to 12 s for its memory. 40 Python workers on a file of 2 GiB made it miss its target for 3 to 4 s.

**Cause.** A kill was priced by the container's bytes, but the kernel unmaps a page once for each process. One run each, on two cores of a busy virtual machine:

| Killing | Core-seconds |
| --- | --- |
| 200 processes that map 200 MiB of a file, or of shared memory | 1.7, 2.4 |
| 100 forks of a heap of 400 MiB | 1.3 |
| 4,000 processes, or 4,000 threads | 0.5, 0.1 |
| A million mappings | 0.7 |
| 150,000 Unix or TCP sockets | 0.5, 0.7 |
| 20,000 open files with no name | 0.2 |

**Fix.** The node surveys each container's processes through `/proc`, and prices all of these. A container that passes the bounds is paused and killed before any surge, and its end asks for a roomier node.
Processes die side by side, so the bound of 1.25 s is now on the largest share. Otherwise no node could have run the Python pool.

Two simpler designs were dropped. To price all of the kernel's memory as page tables would kill tasks for looking up files, since cgroup v1 has one counter for both.
To price the size of the page tables would charge 4,000 small processes six times their cost, since theirs are nearly empty.

**Cost.** Such tasks no longer run on a small node whose services have requested all of it. The two scripts that showed the bug therefore exit 2: their tasks are killed within 4 s, before the surge.
Surveys take about a twentieth of a core at most, and more while a container swells. A survey lags, so a task that forked to 4,096 processes lasted 3 to 6 s.
Watches of epoll and inotify still count only as small pages.

**Tests.** `TestAPageCountsOnceForEachProcessThatMapsIt`, `TestMappingsAndOpenFilesCount`, `TestOnlyWhatAKillMustUndoIsOverhead`, `TestALittleMemoryThatIsSlowToFreeGoesBeforeAnySurge`, `TestWorkersThatDieSideBySideStayWhereThereAreCoresForThat`.

## The fix killed small ordinary programs

**Found by** the independent test of the fixes.

**How it showed.** On 2 cores, all requested, these never finished: 32 bash scripts that make files, `xargs -P500 sleep`, and Python pools of 64 over 100 MB and of 32 over 400 MB. All did in 0.4.0.

**Causes.** The size of a process's table of files was taken for its open files, so cached names passed for those. Each process paid for its libraries and standard files, which its own price already held.
And unmapping, whose price was measured on two cores at once, was more than doubled again for contention on two cores.

**Fix.** The survey counts open files, from a sample. What every program has is not charged twice. Unmapping has its own contention, from the third core, and a forked heap is cheaper than a file.
Core-seconds for a kill, in small pages, on a busy virtual machine:

| Killing | 2 cores, 3 runs | 4 cores, 2 runs |
| --- | --- | --- |
| 500 of `sleep` | 0.06 to 0.10 | 0.08, 0.09 |
| A pool of 64 over 100 MB | 0.11 to 0.13 | 0.38, 0.39 |
| A pool of 32 over 400 MB | 0.32 to 0.40 | 0.38, 0.78 |
| The same in huge pages | 0.03, 0.05 (2 runs) | |
| 40 processes that map 200 MiB of a file | 0.18 to 0.29 | 0.38, 0.46 |

**What still does not run there.** We guessed that the node had the budget of sleeping services, 0.6 core-seconds. But its service used 7% of it, over the sixteenth, so the budget was 0.136.
A pool that forks before its heap is huge does not fit that, and should not. With no Sublet, we killed each beside a service of the lowest weight that used about 96% of two cores.
The pool of 64 kept it over 40 ms for 1.9 s once, and twice for all 3.5 s that we watched. The pool of 32 did twice for all 6 s. Killing one `sleep`, once, never did.
On that node the pool of 64 was killed in 2 runs of 2. The pool of 32 finished in 2 of 3, as more or less of its heap had turned huge; we did not time a kill of a partly huge heap.
Both finished, in every run, when the service used 3.5%. Once, just after the service had started, the pool of 64 needed a second attempt; we did not find why.

**Cost.** A file that many processes inherit counts for each, so some cached names can still pass for open files in a large pool. Contention was not measured beyond four cores.

**Tests.** `TestCachedNamesDoNotPassForOpenFiles`, `TestAForkedHeapIsPricedNearWhatItTakesOnTwoCores`.
