# A new service started behind the keeper's backlog

**Found by** `sublet search --surges --hostile --ushers all --seed 94000255`, where services missed their target for 2.5 s. All figures are simulated.

**Cause.** The agent was frozen, so the keeper killed the last batch at the highest weight. That left a backlog, which the unrequested cores would have worked off in 0.4 s.
Just then a new service requested those cores. The keeper let it go as soon as the victims were gone, since it counted only the backlog of kills that it had made for a blocked start.

**A wrong guess.** It looked like [the agent's kills that had no pace](a-lapsing-lease-emptied-a-busy-node-at-once.md). But the keeper has that pace already, and all of this node's batch was within one budget.
Nor did it take a hostile planner: Sublet's own shows it on 2 to 16 cores.

**Fix.** A new service waits for the backlog of all victims that the keeper has seen die, whatever they were killed for. No kill comes later or sooner for it, so the lease ends as before.

**A second cause.** Runs that were drawn around this case showed another. The keeper sized a planned batch as if the cost of the rest fell in proportion. But on 2 cores, two victims of 512 MiB cost 0.4 core-seconds together, and 0.09 each in turn.
So it killed both, where one could have waited for the last batch. It now spares a victim if the later batches can bear all that is then left, at its true cost.

| Random runs of 4 nodes with a frozen agent, half of them hostile | Broke the first promise before | With the first fix | With both |
| --- | --- | --- | --- |
| 900, with a new service near the keeper's batches | 73, by up to 1.2 s | 0 | 0 |
| 3,000, with a new service within 1.8 s of a surge of memory | 54 | 38 | 9, by up to 1 s |

The fixes were made on these same runs.

**Left.** Those 9 failed before too, and all have the hostile planner. Six were traced. In four, the kills for a new service came within a second of an earlier slowdown: the agent would put them off, and the keeper does not.
In two, the agent froze just after its own kills, and the keeper saw only what was left of those victims. That needs the agent's backlog in its heartbeat. Both are the known issue `keeper-misjudges-a-start`.

**Cost.** While the agent is silent, a service that starts just after a kill is blocked for longer, within the hook's 1.8 s.

**Tests.** `TestANewServiceWaitsForTheBacklogOfKillsThatWereNotForIt`. Four of its six cases failed before, at 2.5 s. `TestTheKeeperSparesForALaterBatchWhatIsCheapToFreeAlone` failed at 2.6 s.
