# A race killed sheltered containers

**Found by** the seeded search, in simulation: `--surges`, seed 6201173, with a spell of 2.3 s. That seed passed after an unrelated change, so its group of nodes was run 2,400 strong for 100 s. Two such runs had 8 late restores.

**Cause.** The keeper times the services' growth from the agent's last beat and reading. An order between two steps moved the beat, and not the reading. The keeper then saw up to 1,600 GiB/s,
took no container for sheltered, and killed costly ones that the budget leaves out.

**Fix.** The beat is the time of the step. The same two runs then had 1.

**Failed tries.** Keeping the shelter of the last look before the race, or of its first kills, changed nothing. The process that makes the second kills is not the one that remembers.

**Test.** `TestAnOrderBetweenTwoStepsDoesNotPassForAReading`.

## Still open

`race-kills-the-sheltered` is the one that is left. Each look works the shelter out afresh, with less memory free, and may find none. `TestATakeoverInARaceSparesWhatWasSheltered` is expected to fail.
The takeover is not the cause: in that test's state, the agent that had sheltered the container kills it too. Batch would hold 5.3 GiB at the end of the window, against 5.2 unrequested.

A try made the window longer for as long as the stall cost fewer core-seconds than the teardown that it spared. The test then passed. But four runs of the 2,400 nodes, with about 6,500 restores each, had
three late ones with it and three without, two of them the very same. So it was left out, and those have another cause. In one that was traced, the race spared the costly container, and the service was hurt for 0.4 s.
That container was killed for CPU 0.9 s later, before a calm second had passed, and its teardown made the spell 2.3 s.

The same search found `unprobed-service-near-its-target`, with seed 6400230. On 2 cores, a service with no probe only just met its target alone, and 0.12 core of batch kept it over for 6.2 s, with 0.9 core idle.
No fix has been tried. `TestAnUnprobedServiceThatOnlyJustMeetsItsTargetAloneMeetsItBesideBatch` is expected to fail.
