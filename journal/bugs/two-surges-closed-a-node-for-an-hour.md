# Two surges closed an idle node for an hour

**Found by** [the audit of lent pods](../designs/auditing-lent-pods.md), with the seed 4101. After two surges four minutes apart, an idle node offered 96Mi of 2,944Mi until the audit gave up, 8 minutes later.

**Cause.** A peak counted for 12 times the mean age of what runs. Two pods had started as the surge ebbed, so that span grew by 12 s each second, and no peak could leave it before its cap of an hour.
An earlier fix had covered only a node on which nothing ran.

**Fix.** A habit is forgotten once its next peak is overdue: after 1.4 times its longest gap, and at least 5 minutes. That holds for dips of CPU too.

**Not chosen.** To suspend the habit and keep its peaks: the next surge would then make a longer gap, and so a longer wait each time. To want four peaks for a long habit would cost every slow rhythm two more rounds of kills.

**Cost.** Surges that come in close pairs, with over 5 minutes between pairs, are no longer learned. With the seed 9341, `hover-periods` on 6 nodes gave the same report before and after.
`memory-bound` on 9 went from 0.481 of the ceiling to 0.483, and from 276 kills to 280, with every guard held. `long-tasks` was stopped unfinished, for want of time.

**Test.** `TestAHabitEndsOnceItsPeakIsOverdueThoughContainersRunOn`.
