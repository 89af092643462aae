# The disks that lent pods write to went unwatched

**Found by** a reading of the code, for `lent-pod-fills-the-disk`.

**Cause.** The node kept clear of the kubelet's thresholds only on the disk of its own state. If the kubelet's or containerd's folder was on another, a lent pod could fill that at any pace.

**Fix.** With lent pods, the agent watches those two as well, through the machine's first process.

**Not chosen.** The disk of the logs: the kubelet rotates those, and a small one would close the node for good. A default limit would evict pods that work today.

**Left** (`lent-pod-fills-the-disk`). Nothing stops a pod that takes more than `disk-reserve` at once, as with `fallocate`. The keeper watches only the state's disk.

**Test.** `TestANodeWithLentPodsClosesWhenAnyDiskThatTheyWriteToIsShort`. No guest was run with a second disk.
