# A task that rewrites one file waits for the disk each time (open)

**Found by** the independent test of the fixes. It is `rewritten-file-crawls`, and came with [the bound on dirty pages](dirty-pages-kept-a-service-from-its-memory.md).

**How it shows.** On an idle node whose memory is nearly all requested, a task updates random places of a mapped file of 300 MiB. On a disk of 125 MiB a second it runs about 50 times slower than in 0.4.0,
and the disk takes 7 GiB in a minute.

**Cause.** The task needs more dirty pages than batch may have. It waits until they are written, and dirties them again within a step.

**No fix was built.** The bound stays, since a service waited 14 s without it. These were weighed.

| Idea | Why not |
| --- | --- |
| Leave scratch space out of the bound, and delete it with the kill | The kernel does not say which of a cgroup's dirty pages are in scratch space. Those of a shared folder or a checkpoint must be written. The keeper would have to delete too, and the price of a kill would have to count it |
| Count the wait as want of CPU, so that patience moves the task | A plain long writer would be killed too, and would never finish where no node has more room |
| Allow a second's worth of the disk's measured speed | It would still be under this file's size, and a deleted file would pass for a fast disk |

**Test.** Expected to fail: `TestATaskThatRewritesOneSmallFileDoesNotWaitForTheDiskEachTime`.
