# Making the node's rule readable

All figures are simulated.

## The problem

A review found that an outsider could not safely change the middle of a kill. The plan embedded four layers of structs, so `p.Idle` was bytes while `p.Load.Idle` was cores. Choosing victims also changed the breaker.
A policy's decision was both its input and its output. Of 16 clauses that the reviewer switched off or doubled, 8 passed every test of their packages. The replays caught more, but they take ten minutes and do not say what broke.

## The rewrite

First, 320 replays were recorded: 70 surges, 50 hostile ones, 20 without overcommit, 40 with a lapsing lease, and 140 with faults of the control plane. A hash covered every limit, notice, kill, heartbeat, report and event.
All 320 were the same afterwards. Two of them differed at first, because of a change to the ledger that had landed meanwhile. Floating-point sums had to keep their order for this, which is why some are written oddly.

| Choice | The other option | Why |
| --- | --- | --- |
| The plan's rules are methods of a `view`, which has a copy of the breaker | A pointer to the envelope, and a convention | A rule can't change the breaker by accident |
| `Cores` and `CoreSeconds` are named floats | Structs, which would also forbid cores times cores | The formulas stay readable. The mistake that mattered, adding a rate to an amount, no longer compiles |
| The planner's estimates, and one run of the model, stay in plain numbers | Types throughout | Both mix shares, seconds and bytes on most lines, so conversions would have hidden the formulas |
| One file of tuning numbers for each of three packages | One for all | The keeper would have had to import numbers that it must not use |

Many numbers have no better source than that the searches pass with them. The files say so. Small factors inside a formula, and the planner's numbers, stayed where they were.
The names of `host`, such as `Hurry`, `Warn` and `Arm`, were left alone, since every driver uses them.

## A story for each clause

The stories run the real agent and keeper on a machine of 170 lines. The simulator was the other option, but its luck would move every transcript at each change.

A throwaway build could switch off each of 111 clauses at run time. About 90,000 random scripts were then run with and without each clause, and a script whose transcript differed was shrunk. A fifth of the stories were written by hand instead.
Each was checked to fail with its own clause off. The planner's clauses, and most of `headroom`'s, have no stories.

**A failed try.** Plain shrinking gave nonsense, such as a new service that requested nothing, on a node that could never have admitted its tasks. It then had to keep the script valid, the tasks within the bounds, and a difference of more than one step.

A story shows that a clause does something. It does not show that the promises need it.

## No clause was deleted

The review had found that the replays pass without `pilingUp` and `resting`, two of the reasons to boost victims. Their stories also show a gain of only a step or so.

| With both deleted | Result |
| --- | --- |
| `sublet search --surges --seed 60000000 --count 1000` | No promise broke. Harvest was 0.336 of the ceiling for 0.337, and rework 0.181 for 0.179 |
| `TestSurgesThatRestoredLateNowPass` | **Hostile seed 22000154 restored late, at 2.1 s** |

That seed passes with either one deleted alone, so each may cover for the other, or this may be luck. Both stay. Deleting one of them would need its own thousands of seeds, which were not run.
`seenToCrowd`, `tooManyVictims` and `overlong` are the next to try, since the journal has no failure that they mend.

The rule did not get smaller. Names and comments made it longer.
