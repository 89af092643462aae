# Batch's dirty pages kept a service from its memory

**Found by** the independent test of the node, as a lead: beside 2.7 GiB of files that batch had just written, a service waited up to 2.2 s.

**How it showed.** A node of 4 GiB and 3 cores, on cgroup v1, with a disk that writes 125 MiB a second. Six tasks write 450 MiB each, and a service then takes 3,400 MiB of the 3,600 that it requested.
This is how long it waited, in one run each.

| The files | Before | Now |
| --- | --- | --- |
| In scratch space | 2.4 s | 0.11 s |
| The same, with the agent frozen | 16.2 s | 0.02 s |
| In a `shared` folder, with no fault | 14.0 s | 0.06 s |
| Written over again and again, with the agent frozen | Not run | 0.25 s |

**Cause.** Batch's cache was bounded by the CPU that it takes to drop. A dirty page takes a disk's time, and no kill frees it. Deleting the file does, but the agent puts that off for 2 s after a hurried kill,
the keeper never does it, and shared files stay.

**Fix.** Batch may have only as many dirty pages as fit the memory that no service can claim, plus half of the reserve. So the disk's speed is no part of the bound. From half of that the agent syncs the disks of `state-dir` and of each `shared` folder.
Past all of it, the containers with more than their share get the quota of a pause.

| Tried or weighed | Result |
| --- | --- |
| A `blkio` limit as the slow disk | On v1 it misses write-back. A loop device over a paced FUSE file served |
| Letting each writer go once it is under its share, until the next step | Writing over cached pages changes no charge, so the alarm misses it. Batch had up to 909 MiB dirty, and the service waited up to 1.2 s. Now a writer waits for all of batch, and steps come every 20 ms just after: 442 MiB |
| Deleting a victim's files at once | Not built. It mends only the first row, and a checkpoint must be saved first |
| Lowering the cap on all cache, since reclaim starts the writing | Not built. One writer would cost every container its clean cache, and on v2 stop them all |
| `sync(2)` | Not built. Any dead mount of the machine would hang it |

**Cost.** Where services have requested nearly all memory, batch writes at its disk's speed: the 2.7 GiB took about 19 s, for 1. Short-lived files that would never have reached the disk now do.
The sync also writes the services' dirty pages on those disks early, and a task's later `syncfs` of a shared disk is not told of a failure that the agent's was. Its `fsync` is.

**Left.** Writers pass the bound by what they write between two steps, some hundreds of MiB here, and a disk much slower than this one needs over 2 s for that. A container that has had its notice is not held.
A writer to a file system that is mounted beneath a shared folder waits for the kernel's own timer. [Lent pods](lent-pods-dirty-pages.md) were left out at first.

**Tests.** `TestAWriterWaitsUntilItsDirtyPagesAreWrittenAndItsNeighbourDoesNot`, `TestBatchsDirtyPagesFitWhatNoServiceCanClaim`.
