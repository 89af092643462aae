# Throttled batch held up a service behind a lock of the kernel's

**Found by** the audit under QEMU, where services stood still for 6.7 s behind ext4's journal.

**Cause.** Before Linux 6.18 a quota stops a thread wherever it is, also with a lock. While the services are busy, batch has a hundredth of a core, so a lock is held a hundred times as long.

**Fix.** On such a kernel, the node does without its small quotas while a service's thread is stuck. Whenever batch has under a core, or a container is paused, agent or keeper reads the state of the services' threads beside its steps.
One that is in the same uninterruptible wait at three looks, by its count of sleeps, is stuck. Batch then gets a core or half of the idle ones, at idle priority, and pauses and turns are lifted. A paused container that grows by 16 MiB is held again.
A wait that outlasts 5 s of that is not batch's doing, and no longer counts.

On an emulated Linux 6.1, a service that needs the lock of a file that batch writes was through in 0.32 to 0.47 s in 29 tries, and at once in one.

| Also considered | Why not |
| --- | --- |
| No quota at all on those kernels | Nothing would enforce the grant, the breaker, a pause, a turn or a pod's CPU limit. Idle priority alone left a service over its target for 6 to 9 s after a step to 85%, on a newer kernel |
| The freezer, which stops a thread only where it holds no lock | It cuts system calls short, which [gave wrong results](../designs/cheap-memory.md#holding-a-container-at-a-line) |
| Lifting the quota whenever a service sleeps uninterruptibly | A busy service that reads a disk always looks so. The count of sleeps tells that from one long wait |
| Starting the launcher outside the quota | It covers starts only. A task's own writes join the journal too |

**Cost.** On those kernels, up to 400 reads of `/proc` a second for each core while batch is squeezed, or 1.6% of the CPU. Batch is over its grant while a thread is stuck, also if a slow disk is the cause.

**Limits.** A service with over 400 threads for each of the node's cores is seen a second late, if only one of them waits. One that meets such a lock again and again loses 0.4 s each time. The audit's case was not run again.

The agent's and the keeper's own stalls are in [another entry](../designs/stalls.md).

**Tests.** `TestSqueezedBatchHoldsUpNobodyBehindALockOfTheKernels`, in the guests, and `TestAThreadIsStuckOnlyInOneLongWaitAndNotForEver`.
