# A clone took a live node's name

**Found by** an earlier review; see [clones-and-rollbacks.md](clones-and-rollbacks.md). A copy of a running machine's disk that dialled while the
original had no link got its name, and the original's running containers were reported lost.

**Cause.** Another boot was let in at once if its disk had last run in the holder's, so that a reboot need not wait. A copy says the same.

**Fix.** That claim is no longer made or passed on: any other boot waits until the node is lost. The ledger keeps the rule for entries that are
already written. A copy of a machine's memory still can't be told from the original by its `Hello`. It could be by a running container that it lacks,
but that needs a new format of entries.

That made a plain restart wait too, on a node that is part of a machine: an idle agent removes its parent cgroup, whose inode was in the boot. Such a
node now goes by the cgroup above, but keeps the boot that an agent of 0.2.0 gave while its cgroup lasts.

**Cost.** A machine that reboots within 40 s lends nothing for the rest of them.

**Test.** `TestAnotherBootWaitsUntilTheFirstOnesContainersAreSurelyGone`. `TestACopyOfARunningMachinesMemoryGetsNoRunningContainerReportedLost` is
expected to fail.
