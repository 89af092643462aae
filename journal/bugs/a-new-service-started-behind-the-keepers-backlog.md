# A new service started behind the keeper's backlog

**Found by** `sublet search --surges --hostile --ushers all --seed 94000255`, where services missed their target for 2.5 s. All figures are simulated.

**Cause.** The agent was frozen, so the keeper killed the last batch at the highest weight. That left a backlog, which the unrequested cores would have worked off in 0.4 s.
Just then a new service requested those cores. The keeper let it go as soon as the victims were gone, since it counted only the backlog of kills that it had made for a blocked start.

**A wrong guess.** It looked like [the agent's kills that had no pace](a-lapsing-lease-emptied-a-busy-node-at-once.md). But the keeper has that pace already, and all of this node's batch was within one budget.
Nor did it take a hostile planner: Sublet's own shows it on 2 to 16 cores.

**Fix.** A new service waits for the backlog of all victims that the keeper has seen die, whatever they were killed for. No kill comes later or sooner for it, so the lease ends as before.

| Random runs of 4 nodes with a frozen agent, half of them hostile | Broke the first promise before | After |
| --- | --- | --- |
| 900, with a new service near the keeper's batches | 73, by up to 1.2 s | 0 |
| 600, with a new service just after a surge of memory | 5 | 4 |

**Cost.** While the agent is silent, a service that starts just after a kill is blocked for longer, within the hook's 1.8 s.

**Test.** `TestANewServiceWaitsForTheBacklogOfKillsThatWereNotForIt`. Four of its six cases failed before, at 2.5 s.
