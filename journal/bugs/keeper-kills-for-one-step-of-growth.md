# The keeper took one allocation for three seconds of growth

**Found by** `TestTheKeeperGivesMemoryBackWhileTheAgentIsFrozen`, which failed twice in the guest with cgroup v2 on a busy machine. A step of 24 MiB was timed at 270 MiB/s, and a second container was killed.
On a fake clock, with looks up to a step late and up to 32 MiB in other processes, 740 of 1,000 seeds failed.

**Causes.**

- Growth was timed between two readings, which may be 20 ms apart. Agent and keeper both carried that pace seconds ahead.
- With any kill, the keeper at once made all that 3.2 s of that pace would need, so that no later kill could join it. It did so even where all of batch could be freed in a fraction of a second.

**Fix.** Kills ahead of growth go by the pace of a whole step, in agent and keeper. A race still goes by the last two readings. The keeper now times the slowdown that its kills could cause, and puts off
the kills for further growth while all of batch could still go within 2 s. If the services may stall, or the agent was in charge under 2 s ago, it does not wait.

**Failed try.** A pace over three steps saw only two thirds of a real rise at its first kill. The rest followed later, and the slowdown grew from 2.0 to 2.4 s.

**Cost.** None that the simulator shows. These runs also had the fixes of [the last kills](keepers-last-kills-join.md), [notice](patience-gives-no-notice.md) and [crawlers](crawler-waits-behind-victims.md),
before small changes to the first two, and [a try that was taken back](lucky-readings-overlend.md). No seed broke a promise, before or after.

| `sublet search --surges` | Harvest, before and after | Rework |
| --- | --- | --- |
| `--seed 61000000 --count 300` | 0.343, 0.345 | 0.173, 0.173 |
| `--hostile --seed 62000000 --count 300` | 0.195, 0.194 | 0.305, 0.306 |
| `--no-overcommit --seed 63000000 --count 100` | 0.294, 0.293 | 0.222, 0.224 |

**Tests.** `TestAServiceThatGrowsInStepsCostsOneKillHoweverTheLooksFall`, and `TestKillsForGrowthThatGoesOnDoNotJoin` for what the wait must not break.

**Still open.** `sudden-growth-kills-too-many`. There a rise takes all free memory within a step. Services that have stopped then look just like services that are stalled, and to wait and see would cost those all of their cores.
