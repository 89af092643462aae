# Refused single tasks kept the nodes idle

**Found by** the independent test of [the fix for large jobs](refused-jobs-starved-slept-or-failed.md), on real programs.

**Cause.** Single tasks and small jobs share no record of refusals, so each asks every node. The session rested the node for a second after each refusal, for all teams.
The refused team then held nothing, so it was first in turn when the rest ended.

**Fix.** The queue asks a node once on a link for each of them, so it needs no rest against spinning. It ends the rest with the session's `Wake`.
Dropping the rest from the session was passed over: the adapter and other schedulers rely on it.

| Beside | Another team's running tasks, of 4: before | After |
| --- | --- | --- |
| 1,000 refused tasks | 0.97 | 1.93 |
| 200 refused jobs | 1.01 | 3.46 |
| Tasks that really run | 1.94 | |

**Cost.** The refusals come as fast as the nodes answer. Until they are through, they take their team's share of the room.

**Thousands of them.** Each refused task has a lane of its own, and a placement on a node passes every lane that shuns it: 6 ms with 20,000, in a model of the pool. So at first the rest stayed past 2,048,
and nodes were idle again. Now only 256 such lanes of a team have a place in its line. The others wait on a bench, by priority and age, and the rest always ends.
Sharing a lane among tasks with the same refusers was passed over: in a large pool each task meets them in another order.

The test of that fix found an urgent small task that stayed on the bench, behind 300 that fitted no node. So a node now looks at the first benched lane that fits it, and each second about 256 of the others look for a node
(`TestARefusedTaskIsNotHeldUpByHundredsThatCannotUseItsNode`). The cost is the team's own: with 20,000 on its bench, one may wait 80 s beside an idle node.

**Tests.** `TestRefusedSingleTasksAreEachAskedOnceAndLeaveTheNodeOpen`, `TestThousandsOfRefusedSingleTasksLeaveTheNodeOpen` and `TestAPlacementPassesFewOfManyRefusedTasksWhichAllRunElsewhere`.
