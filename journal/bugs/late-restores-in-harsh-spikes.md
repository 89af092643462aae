# Late restores in harsh spikes

**Found by** `sublet search --surges`: seeds 9300073, 9302617, 6400230 and 6201173. Each seed's group of nodes was then run some hundreds or thousands strong, with other luck. All figures are simulated.

| Seed | Cause | Fix | Late replicas, before and after |
| --- | --- | --- | --- |
| 9300073 | With no probe, three spikes of 0.3 s came 0.9 s apart. Noise was 1.2 cores a step, so none moved a mean enough to open a spell | One step with too few spare cores opens it | 8 and 0, on 400 nodes |
| 9302617 | The simulator dropped the wake-up for a race, if another event fell in the millisecond that it takes. The real alarm compares levels, and can't. The late look then [killed the sheltered](a-race-killed-sheltered-containers.md) | Both | 8 on 400 nodes, 5 with the shelter alone, and 0 on 1,200 with both |
| 6201173 | An agent hurried the keeper's victim, and died. The keeper knew nothing of the queue, and began a round too soon | What was freed in a gap counts as queued | 1 and 0 |
| 6201173 | A new agent made the planner's kill 1.2 s after it began, behind the last one's queue | On a full machine, those wait for 2.9 s | 1 and 0 |

**Cost.** The first fix took the harvest of its noisy nodes from 0.593 to 0.543 of the ceiling.
`rush`, `hover`, `small-nodes` and `rollout` did not move, nor did the mean of 150 surges.

**Failed tries.** Taking an overdraft's later kills for certain changed nothing: that kill was a round's. Keeping an inherited spell open for 2.9 s also held up the rounds for deadlines, and under repeated kills of
the agent two of those then met, on 2 nodes of 8,000. A longer series of kills could still do that.

**Tests.** `TestSurgesThatRestoredLateNowPass`, `TestAWakeUpOnItsWayOutlastsAnotherEvent`, and `takeover_test.go` in `internal/node/envelope`.

## Still open

`race-meets-a-costly-exit` was the one late restore left on 8,000 of the last seed's nodes. It has [since been fixed](race-meets-a-costly-exit.md).

`unprobed-service-near-its-target` is seed 6400230. Where targets are unknown, a node of 2 cores allows for at most 0.78 spare. Allowing for the root of twice the services' use took its late replicas from 25 to 0
on 150 nodes. But an independent test then found a real node of 3 cores, half idle, whose tasks got a tenth of a core and never finished, for no gain in latency. That was worse, and the change was undone:
`TestAHalfIdleSmallNodeWithNoTargetsLetsBatchRun`. Nor would any figure close it. Any batch makes a service's work a little dearer, and with no probe its counters look the same whether it has 1% or 90% of its target in hand. What is left is to stop batch for 1.2 s
in every 2.2 on every such node. The service would then miss its target for nearly half of the time, in spells that are short enough. `TestAnUnprobedServiceThatOnlyJustMeetsItsTargetAloneMeetsItBesideBatch` is expected to fail.
