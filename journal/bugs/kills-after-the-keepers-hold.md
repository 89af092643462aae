# A service that the keeper had held was hurt again by later kills

**Found by** `sublet search --surges --hostile --seed 50000000 --count 500`. Three seeds restored late, all in rollouts with an agent that was dead or frozen. All figures are simulated.

| Seed | A new service waited for the keeper's victims, and under a second later | In all |
| --- | --- | --- |
| 50000173 | The agent woke, took the disturbance for a new one, and let the next service start ahead of its victims | 2.2 s |
| 50000187 | The rest of batch was killed for the next service, on 2 cores | 2.2 s |
| 50000400 | The agent had been silent for 15 s, so the keeper killed the container that it had spared | 2.1 s |

**Cause.** The wait uses up much of that service's 2 s. The agent keeps that clock for its own kills. The keeper keeps none, and the agent can't know of the keeper's.

**Fix.** When the keeper kills for a held service, and either the wait will pass 200 ms or batch's time is nearly up, it kills all of batch. It does so only if the running services could bear that, with the held one's cores idle.
Handing the clock from keeper to agent would have mended the first seed alone: in the third, the kill could not have been put off.

**Cost.** Containers that would have outlasted such a rollout are killed. That needs an agent that is late at that moment.

**Test.** `TestAServiceThatTheKeeperHeldForLongIsNotHurtByLaterKills`.

The same search later found that [the keeper's last kills could join](keepers-last-kills-join.md), and so could [its kills and the agent's hold](kills-after-the-agents-hold.md).
