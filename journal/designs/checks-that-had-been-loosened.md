# Checks that had been loosened

**The problem.** A reading of the history up to 0.4.0 listed the checks and promises that were made kinder after a failure. Each was compared with the code before 0.5.0.
An id names a test that is expected to fail, and that fails the build if its bug does not show.

| What had been loosened | Now | What is left |
| --- | --- | --- |
| Seven bugs, and the rest of two others, became assumptions | None is an assumption. One is fixed: `TestDetachRefusesAPipeThatIsStillSilent` | `disk-fault-between-stamps`, `memory-clone`, `kubectl-logs-cut-by-a-crash`, `restored-ca-frees-an-unseen-name`, `queue-disk-put-back-unseen`, `lowered-max-lease`, `no-ticket`, and the next row |
| Exit 0 stood after a leftover was killed | Restored unless it was idle: `TestALeftoverThatIsKilledFailsItsTaskUnlessItWasIdle` | [A quiet worker that listens](../bugs/a-killed-leftover-cut-a-success.md), or a sleeping daemon, passes for idle. That has no id |
| Five tests of known bugs passed if the bug did not show | Restored. Two are ordinary tests, three are strict, and `knownbug.MayShow` is gone | Those three bugs |
| The pods' judge excused a second start, and lost its case of a rerun after the end | Restored: `started-once`, and `TestARerunAfterThePodsEndBreaksTwoChecks` | For a while `true-reasons` accepted `node_fault` for a pod that exited while containerd was dead. It no longer does |
| It took `NodeFault` for a pod that the ledger had as exited | Restored in `no-pod-lost`. See `TestAPodThatNeverStartedHasNotExited` | Nothing |
| The pods' audit restarted the agent between surges, and deleted Jobs | Jobs are suspended, and the restarts that cleared the node's record of surges have moved | [`TestAudit` has not passed whole](auditing-lent-pods.md). That has no id |
| The exec test's script could no longer exit 0 | Restored in `TestAnExecEndsWithItsContainerAndSharesItsLimits`. It passed 20 of 20 on cgroup v1 | Nothing |
| The audit's "calm" goes by a service's use | Kept. The manual's promise is about use, and `third-when-calm/by the load` tests the edge to a thousandth | A service that wants just under two thirds, and uses more, excuses the minimum share |
| `TestARefillAtEachEndIsNeverRefusedForRoom` allows a refusal for each repeat | `TestARepeatedRequestOfAnEndedContainerTakesNoRoomFromTheNext` allows none. The old check passed 9 runs with `-race`, but none had a repeat, so they prove little | The allowance stays, since a repeat after many other ends still takes room: `old-repeat-holds-room` |
| The stop switch with 20,000 drained nodes left the run with `-race` | Not restored. It failed 1 of 4 there on busy cores, with `unavailable` | Only the plain run has it, so no race at that size would be seen |
| The guards' tests stayed on the kinder simulated machine | `TestEachGuardCatchesItsRuleOnTheDefaultMachineToo`. Every guard still catches its rule. Without overcommit, three bad rules break one more | The test of turnaround stays, since one of its rules is caught by another guard on the default machine |
| So did `scenarios/churn.yaml` | Kept, as it [measures the control plane](simulator-defaults.md) | Its harvest is higher than the default machine's |
| `hostile-planner-breaks-through` lost its id | Its two seeds pass, now also in `TestTheEnvelopeAloneKeepsThePromisesOnTheDefaultMachineToo`. Three late restores in 500 new seeds [are fixed](../bugs/kills-after-the-keepers-hold.md) | `lucky-readings-overlend`. Too few seeds have run to rule out other late restores, and those have no id |
| The tests of a pod's uploads and of Dask were soft for a while | Both are ordinary tests | The example turns off Dask's queueing, for [a deadlock in Dask itself](../bugs/a-dask-query-stalls.md). No test has it on |
| The README's test command gained `-timeout 30m` | Kept. It bounds a package's whole run, and no check | It was not measured whether Go's 10 minutes would do |
| By default a surge suspends the third of a request and the 60 s bound, `overlent` allows 2.5 times idle, and the hold is 25 s | Kept, as [planned](overcommit.md) and released. The guards' tests also hold a pool with `overcommit: false` to the old bounds on CPU | The default promises are weaker than they were |

## Tests that the fixes of 0.5.0 changed

Each was read by someone who did not change it.

| Test | As strict as before? |
| --- | --- |
| `TestSqueezedBatchHoldsUpNobodyBehindALockOfTheKernels` | For services, yes: 2 s, in 30 tries. The waiter used to be a program that no rule names. Such a one can still be held up, and nothing tests that |
| `TestNamesAreDroppedOnAnOlderCgroupV2` | Stricter, but it needs a real cgroup v2. `TestADropOfNamesIsTriedWithoutMemoryReclaim` brings the old check back everywhere |
| `TestStartsInLineShareADeadlineBehindAnotherPlugin` | Yes, with the table beside it. It asked for one deadline, and now leaves out the other plugin's time. The table asks for one deadline while agent and keeper are frozen, as in the find |
| `TestAllOfBatchGoesUnlessAnEvictionWillDoInTime` | Yes. Two cases expected the bug, and are now tests that the neighbour lives. The 30 s bound only the count, and no longer the removal of a victim's files |
| `TestAFastWriterIsSeenBeforeItHasUsedUpTheDisksReserve`, `TestAFastMakerOfFilesIsKilledBeforeTheThreshold` | Yes. Rates and bounds are the same |
| `TestARaceJustAsASparedContainerExitsKeepsWithinTheBudget` | Yes. The old size is among its 19, and it fails without the fix |
| `TestATakeoverInARaceSparesWhatTheAgentWouldHave`, `TestASparedContainerGoesEarlyIfItsDeadlineAndARaceWouldNotFitOneDisturbance` | In what they are for, yes: each fails with its rule taken out. They no longer ask that the node keeps their old loans, and it does not. That is [the fix's cost](../bugs/race-meets-a-costly-exit.md) |
| `TestPatienceCountsFromWhenAContainerFellBehind` | Stricter: a late start fails too |
| `TestAWipedNodeLendsAgainSoonAfterTheLastFault`, `TestAForkedHeapIsPricedNearWhatItTakesOnTwoCores` | Yes. Seeds and bounds are the same |
| The simulator's `denial.go` | Yes. It passes the same counts to the real node's rule. No scenario changed |
