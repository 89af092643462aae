# One copy of a file passed the bound on dirty pages

**Found by** the independent test of the fixes.

**How it showed.** On cgroup v1, with a node of 4 GiB and a disk of 125 MiB a second, a task ran `shutil.copyfile` on 2 GiB. Batch had 1,170 MiB dirty, and a service waited 5 s for its memory.

**Cause.** A writer was held by a CPU quota. That stops no system call, and `sendfile`, `copy_file_range` or a large `write` does it all in one.

**Fix.** A writer that dirties 32 MiB more in spite of its quota has its own memory limit lowered: first to its charge, then toward its use plus 128 MiB. The call then waits in the kernel, at the disk's pace.
In the same case, once, batch had 351 MiB dirty and the service waited 42 ms.

[A lowered limit once killed a task](the-cache-cap-killed-a-task-on-v1.md), so this one has guards. It follows the task's use every 5 ms, and the task keeps its quota until the limit is back.
The old limit is in the run folder, and a keeper or a new agent puts it back. A kill at the lowered limit is `kernel_oom`, so the task runs again.
Six tasks that read 500 MiB in one call beside such a copy all finished, as did six plain copies and saves, three at a time.

| Tried or weighed | Result |
| --- | --- |
| Lifting the limit as soon as batch is within its bound | The same call escaped again at once, to 593 MiB. Now the limit stays until the writer has under 32 MiB dirty |
| Interrupting the call | Not built. A large `write` heeds only a fatal signal, and a program that ignores a short count would succeed with half a file |
| The same on cgroup v2 | Not built, and not measured. There batch's `memory.high` and the kernel's throttle for each cgroup act inside a call |

**Cost.** Such a writer loses its clean cache. One that grows by over 128 MiB within some milliseconds meanwhile can be killed. The independent test saw none killed in 23 such runs, but 2 in 6 in which the agent stalled for 0.9 s. And in 3 runs of 9, a task that really passed its request ended as `kernel_oom`, and ran again.
The fix was kept, since a rerun costs less than a service's wait.

**Left.** A call still dirties some hundreds of MiB before the limit is down: three at once reached 740. While the agent is frozen or dead nothing slows it.
And a killed agent does not exit until its sync of the disk is over, 7 s here, so the next can't start before. That was so before this fix too.

The independent test of this fix found it incomplete. A task that had first read a file of 2 GiB reached about 1 GiB dirty, and the service waited 2.4 to 5 s, in three runs of three. Its charge was mostly clean cache,
and the writer traded that for dirty pages faster than the limit fell through it. No fix was tried, and no test shows it.

**Tests.** `TestAWriterThatNoQuotaStopsIsHeldByItsMemoryLimitAndFinishes`, `TestWhoeverTakesOverLiftsABrakeAndDoesNotBlameItsKillOnTheTask`.

**Later,** [the kernel came to hold the scratch disk to the bound](../designs/the-scratch-disk.md), and the limit now falls through clean cache without a rest.
