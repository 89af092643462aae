# A unit's own commands ran before its hold

**Found by** the independent test of the node, as a lead. The order was seen under systemd 252. No late service was.

**Cause.** The hook was a drop-in's `ExecStartPre`, which systemd runs after the unit's own. Those have the unit's cgroup and request, and a migration or a warm-up may take all of it at once.
The agent counted the unit as held, so it had lent more than it can take back from an unannounced start. The first promise's argument did not cover that.

**Fix.** The drop-in uses `ExecCondition`, which comes before every `ExecStartPre`. With the prefix `-`, the unit still started when the program was missing, and when it was killed.
The agent counts a hook of either kind only if it is the unit's first command.

**Cost.** An installed copy of the older drop-in no longer counts for a unit with an `ExecStartPre` of its own. The node lends less while that unit is stopped, and says how to install the new one.

**Test.** `TestOnlyAHookThatReachesThisAgentCounts`, which used to expect that a hook behind another command counts.
