# A crash loop blocks a start

This is the known issue `crash-loop-blocks-a-start`. All figures are simulated.

**Found by** `sublet search --surges --ushers all --seed 95003625`. A new service was blocked for the hook's whole 1.8 s, though it had its room after 0.2 s. The kills for the next service then made that 2.1 s.

**Cause.** The agent was restarted every 236 ms, and each one took a single step. An agent does not let a service go at its first step, since it can't yet see whether the machine has a backlog.
The keeper did not either, since the agent was never silent for 250 ms.

**Tried.** Both patches apply to the commit that added this entry. The runs are 1,000 random ones of 3 nodes with two new services, half of them hostile. Their agents are killed or frozen over and over, for 110 to 360 ms each time.

| | Broke the first promise | Of those, runs that had passed |
| --- | --- | --- |
| Nothing | 94 | |
| [The keeper takes the agent for silent](../patches/the-keeper-lets-a-neglected-start-go.patch) once it has stood in for one start for 250 ms | 57 | 3 |
| An agent's first step blocks a start only while victims die | 11 | 11 |
| [The same, and for 200 ms after](../patches/a-new-agent-lets-a-start-go.patch) | 9 | 4 |
| The same, and for 500 ms after | 29 | 8 |

In 2,000 such runs with no patch, 194 broke it, by up to 1.2 s. In all of those the agent was killed, and was back within 0.3 s.

**Why none was merged.** Each breaks runs that had passed. By the code, the best would also let a service go behind the keeper's backlog after one ordinary restart, which is far likelier than this loop: the packaged unit waits a second before each restart.
A whole fix would put the backlog in the heartbeat, so that the agent, its successor and the keeper all know it. That would also end a half of [`keeper-misjudges-a-start`](a-new-service-started-behind-the-keepers-backlog.md).
