# Two of the node's tests failed once each on overloaded cores (not repeated)

**Found by** earlier runs, whose output was not at hand. Neither test was changed.

**`TestAContainerWaitsAtHighUntilItRises`** passed about 370 times, with up to 12 copies on 4 cores or 150 busy processes beside it. In 240 of those its margin was logged, and three came within 3 MiB of the allowance.
The likely cause is `pause-leaks`. A paused container runs for a whole tick of 4 ms at a time, and so grows in bursts of up to about 15 MiB. The write that changes its quota after 16 MiB gives it another at once. The test allows 20 MiB in its shortest second.

| Guess or option | What came of it |
| --- | --- |
| Refills for a sweeper that waits for other cores | Wrong. There were 36 in those runs, and none in the eight that came closest |
| The longest period from the start, on Linux 6.18 and later | Not built. It would halve the bursts in such a second, but a paused container that needs only milliseconds to exit would take four times as long |

**`TestTheKeeperGivesMemoryBackWhileTheAgentIsFrozen`** passed 7 times in the guest with cgroup v2, six of them with its 4 CPUs on 2 cores. It has failed there before for `sudden-growth-kills-too-many`:
a step of the service's that is timed over a short span passes for a fast rise. That is a guess.

## Later

The second was [a fault of the keeper's](keeper-kills-for-one-step-of-growth.md).

The first judged a rate of 12 MiB/s over a second, in which the pause's own rule allows 16 MiB and two bursts. It now watches for at least 5 s, with the same rate and the same slack.
That allows under 14 MiB for each second, where it allowed 20 or more.

That alone would have let one jump of 68 MiB pass. So it also reads every step: none may add over 20 MiB, and only one of its seconds may. That one is for the change of quota, after which the kernel gives up to two more bursts.
No write can avoid those. `TestAPausedContainerGrowsNoFurther` shows the leak itself.
