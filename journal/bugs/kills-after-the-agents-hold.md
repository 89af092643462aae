# The keeper's kills for a new service joined the agent's hold of the last

**Found by** hostile surge 50000187, on a build with [a fix that was then taken back](lucky-readings-overlend.md). All figures are simulated.

**How it showed.** That seed's rollout alone, with other luck, restored late in 5 runs of 200. So did 8 of 600 drawn rollouts whose services came 0.7 to 2.2 s apart, and whose agent froze, stuttered or died
within 0.4 s of the first. Four of those had Sublet's own planner. The worst took 3.2 s.

**Causes.**

- The keeper emptied the node for a long wait only if it had victims of its own. It knew nothing of those that the agent had killed.
- Three holds, each of them brief, made one long slowdown.
- It let a service go as soon as the victims were gone. That service then took the cores which the others needed for their queue.

**Fix.** The agent's watch says when a service last waited for its kills. The keeper empties the node for that wait too, and when it must kill within a second of one.
It holds the service for the victims' cost, divided by the cores that the running services can't have. None of the 200 is late now, nor any of about 1,100 such rollouts. Those were also the runs that the fix was chosen on.

| Tried | Late of the 200 | Of the rollouts |
| --- | --- | --- |
| Nothing | 5 | 8 in 600 |
| Emptying whenever a held service has victims, and the longer hold, with no word from the agent | 5 | 3 in about 1,100 |
| The agent's clock, and putting kills off until a calm second has passed, as the agent does | 2 | 4 in about 450 |
| The agent's clock, and emptying | 0 | 3 in about 450 |
| The same with putting off | 1 | 4 in about 450 |

**Cost.** With a late agent, a rollout kills more of batch, and a new service may start up to 1.8 s late, even if the running ones were idle. The watch has two more words.

**Left.** The keeper does not empty a node whose running services could not bear it. An agent that wakes still does not know of the keeper's holds.

**Tests.** `TestTheKeepersKillsForANewServiceDoNotProlongTheWaitOfTheLast`, `TestTheKeepersKillsBetweenTheStepsOfAStutteringAgentDoNotJoinItsHold`.
