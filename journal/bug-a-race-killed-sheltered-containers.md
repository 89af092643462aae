# A race killed sheltered containers

**Found by** the seeded search, in simulation: `--surges`, seed 6201173, with a spell of 2.3 s. That seed passed after an unrelated change, so its group of nodes was run 2,400 strong for 100 s. Two such runs had 8 late restores.

**Cause.** The keeper times the services' growth from the agent's last beat and reading. An order between two steps moved the beat, and not the reading. The keeper then saw up to 1,600 GiB/s,
took no container for sheltered, and killed costly ones that the budget leaves out.

**Fix.** The beat is the time of the step. The same two runs then had 1.

**Failed tries.** Keeping the shelter of the last look before the race, or of its first kills, changed nothing. The process that makes the second kills is not the one that remembers.

**Test.** `TestAnOrderBetweenTwoStepsDoesNotPassForAReading`.

## Still open

`race-kills-the-sheltered` is the one that is left. Whoever takes over in a race works the shelter out afresh, with less memory free, and may find none. The agent would have to hand its list to the keeper.
`TestATakeoverInARaceSparesWhatWasSheltered` is expected to fail.

The same search found `unprobed-service-near-its-target`, with seed 6400230. On 2 cores, a service with no probe only just met its target alone, and 0.12 core of batch kept it over for 6.2 s, with 0.9 core idle.
No fix has been tried. `TestAnUnprobedServiceThatOnlyJustMeetsItsTargetAloneMeetsItBesideBatch` is expected to fail.
