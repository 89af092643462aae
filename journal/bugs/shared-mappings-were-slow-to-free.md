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
