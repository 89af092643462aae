# The disks that lent pods write to went unwatched

**Found by** a reading of the code, for `lent-pod-fills-the-disk`.

**Cause.** The node kept clear of the kubelet's thresholds only on the disk of its own state. If the kubelet's or containerd's folder was on another, a lent pod could fill that at any pace.

**Fix.** With lent pods, the agent watches those two as well, through the machine's first process.

**Not chosen.** The disk of the logs: the kubelet rotates those, and a small one would close the node for good. A default limit would evict pods that work today.

**Left** (`lent-pod-fills-the-disk`). Nothing stops a pod that takes more than `disk-reserve` at once, as with `fallocate`. The keeper watches only the state's disk.

**Test.** `TestANodeWithLentPodsClosesWhenAnyDiskThatTheyWriteToIsShort`. No guest was run with a second disk.

**A linked folder was still unwatched.** The kernel takes an absolute link beneath `/proc/1/root` from the reader's own root, which is another for an agent in a pod. So a `/var/lib/kubelet` that linked to a data disk was skipped, and a linked
`/var/log/pods` lost killed pods' last output. The agent now follows the links itself, and closes the node if it can't. A folder that is not there is still skipped: while the kubelet restarts, the agent knows only the default.
The test had relied on the fault, with a link to `/proc` for a full disk, and was rewritten. `TestAPodsResultIsItsOwn` has linked logs.
