# Deleting scratch space slowed a service for half a minute

**Found by** the independent test of the node.

**How it showed.** Three tasks with 100,000 files each ended, beside a service that used 1.3 of 2 cores. It missed its target for 18 to 30 s.

**Cause.** The agent deleted, measured, packed and copied for batch at its own priority, with no bound on the CPU.

**Fix.** All of that calls `chore.Yield` between small pieces, which holds the agent to a part of the idle CPU. A large file is cut down in pieces before it is removed.
Threads at idle priority were not tried: a starved one can hold a lock of Go's runtime, or the file system's journal.

The first try still missed for 9 and 13 s. Removing each cgroup dropped its files' names in long calls, which took 0.7 cores for 4 s. Scratch space now goes first, and that drop is in pieces too.
And with a fifth of a core for the agent, on an overloaded machine, the service got only one of its two cores for seconds. So the share is smaller, and falls to its least while a service waits for CPU.
In the one run after that, on a less loaded machine, the service never missed its target.

**Cost.** Beside that service the agent gets 0.08 cores, so the deletion takes minutes. Output and checkpoints are slower on a busy node, and a small idle one. A short disk recovers more slowly, and may cost all of the node's batch.
Dropping a running container's cache, and removing an old log, do not rest.

**Tests.** `TestDeletingScratchSpaceTakesAtMostHalfOfTheIdleCPU`, `TestEachKindOfWorkForBatchAsksWhatTheServicesCanSpare`, `TestAllWorkTogetherTakesWhatIsSpareAndNeverStandsStill`, `TestARemovalHarmsNothingThatIsLinkedOrOpenElsewhere`.

## What the independent test of the fix found

| Bug | Fix |
| --- | --- |
| Beside a service at 60%, tasks made files faster than the agent might delete them. The disk reached its reserve, and all batch was killed | A node takes no work while three deletions are slow, and a short disk gives the agent a core. `TestANodeTakesNoWorkWhileEndedTasksFilesPileUp` |
| A count that rested could not find a writer of 25 MiB a second in time, so its bystanders were killed | That part is undone, with its test. Measuring does not rest, and takes a twentieth of the time at most, as before |
| Beside a service at 72% of 2 cores, 100 MiB of output took 47 s, for 4. The least share was the same on a node of any size | The least is now a sixteenth of the idle CPU. On so small a node the cost mostly stays |
