# An agent overwrote the id of a store that was put back

**Found by** the independent test of the clients.

**How it showed.** Under running tasks, a folder store was unmounted, and a backup with the right id was mounted. Its id became a random one, and every node stopped taking work.

**Cause.** The agent found no id in the bare mount point, and its write landed on the volume that had been mounted since. The write that puts the id back over a stand-in
had the same gap, and could give the cluster's id to any volume.

**Fix.** Both writes look at the id again between making their draft and renaming it. A volume that came before the draft is seen then, and the rename fails on one that comes later.
A write that only creates would have left the second gap open. It costs one more read whenever an id is written.

**Test.** `TestAVolumeThatIsMountedDuringACheckKeepsItsID`. The test's script passes its 70 swaps.
