# The console's work gained was too high

**Found by** the independent test of the console. For 180 tasks of 10 s and 8 GiB it said 0.73 core-hours, where `sublet usage` said 0.50 (simulated).

**Cause.** It was all of batch's CPU, less that of killed containers. Batch's cgroup also holds the threads that make pages huge, and the freeing of memory. And a lost node can't say what to take off.

**Fix.** The ledger also sums the CPU time of the containers that end without a kill, from the same records that `sublet usage` reads, and the console shows that. Nothing needs taking off, so nothing can be missed.
I passed over having nodes report their upkeep, since work on a lost node would still have counted.

**Cost.** A container counts only once it has ended. The sum starts with format 5 of the ledger, so during an upgrade the tile has no figure, and says why. What was gained before the upgrade is not shown.

**Tests.** `TestWorkGainedIsWhatTheTasksThemselvesUsed`, `TestWorkOnANodeThatWasLostIsNoGain`, `TestAPoolCountsTheCPUOfItsEndsOnceEveryMemberWould`.
