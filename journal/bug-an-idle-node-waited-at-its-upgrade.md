# An idle node with `cpus` is taken for a clone at its upgrade (open)

**Found by** the test of the fixes for pods. It was missing for 37 s, three times of three. Nothing is killed.

**Cause.** An idle agent of 0.2.0 removes its parent cgroup as it stops, and its boot was a digest of that cgroup's inode. The new agent can't show that it is the same machine.

**Not fixed.** Believing the boot on the disk is what let a copy of that disk take the name. No other cure was tried.

**Test.** `TestAnIdlePartOfAMachineKeepsItsBootThroughTheUpgrade`, which is expected to fail.
