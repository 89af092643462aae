# Lent pods were not held to the bound on dirty pages

**Found by** a reading of the code, with [the same fault in tasks](dirty-pages-kept-a-service-from-its-memory.md). No service was timed beside a pod.

**Cause.** The agent did not know a pod's disks. A pod that was held would have waited half a minute for the kernel's timer, so none was.

**Fix.** The gate notes the source of each mount that a container can write to. The agent syncs those, and the root of each running container, with the call that it has for tasks. The exception for pods is gone.

With the real kubelet in an emulated guest, and the kernel's own write-back off, a pod wrote 1,000 MiB to an `emptyDir` and as much to its root. It was held and let go again, had at most about 540 MiB dirty, and finished.
Both were on one disk.

**Not chosen.** A container's table of mounts goes with its last process, so the pages that an init container left on a volume would have had no sync.

**Cost.** Where services have requested nearly all memory, a pod writes at its disk's speed. All of its containers wait with the writer, so it can turn unready meanwhile. Its liveness probes may fail for 10 minutes, as in a rush.

**Left.** A file system beneath a volume, a `volatile` overlay, and the volumes of a pod that an older plugin let through, wait for the kernel's timer. Their writers are held all the same.

**Tests.** `TestALentPodWaitsUntilItsDirtyPagesAreWritten`, which needs cgroup v2. The kernel's timer would let its writer go too, so the paths have tests of their own:
`TestAPodsDisksAreThoseOfAllItsVolumesAndOfItsRunningContainers`, `TestAPodsVolumesAreTheMountsThatItCanWriteTo`.
