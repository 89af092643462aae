# The envelope alone missed a promise in one hostile surge in 600

**Found by** `sublet search --surges --hostile`, from seeds 9900000 and 11100000. All figures are simulated. Each seed's group of nodes was run again with other luck, which showed that most were not luck at all.
With Sublet's own planner, the group of 9903188 failed 2 runs of 40.

| Seed | Cause | Fix | Failed runs, before and after |
| --- | --- | --- | --- |
| 9900443, `over_grant` | An empty machine showed no noise, and a full one can't show it. Lucky readings then reset the minute's clock | When services wake or arrive, their noise is at least the usual | 24 of 60, 0 of 100 |
| 9903188, 9901061, 11101176 | A race's stall and its teardown each had the whole budget. A few victims in small pages spend both | The stall gets what the teardown leaves | 58 of 60, 1 of 60 and 61 of 80; 0 of 60 each |
| 9900414 | Sheltered containers fell due for their third in the spell of a race. Their count is up to a second old, so that was not foreseen | They go early if both would not fit, and a spell allows for the count's age | 26 of 60, 0 of 60 |
| 9901434 | On a ramp, noise hid some bad steps, and a race followed | With a costly race in sight, doubt stops batch | 5 of 60, 0 of 60 |

The last column has all fixes together. The count's age alone only traded 9900414's cause for a race after the kills. The last fix alone took its group from 11 of 100 to 1 of 150; it then went by pages, and now goes by requests.

**Cost.** See [the figures](../designs/cost-of-0.3.0.md). Nearly all of it is the shared budget. More containers in small pages are turned away in their first seconds, so kills rise and rework does not.

**Failed tries.**

- Sharing the budget only where containers are let grow left 5 of 100 on 9903188. Paused containers leak past that bound, and a race chose as few victims as the whole stall allowed.
- Choosing a race's shelter by its total loss, on top of that, left 6 of 100, with longer spells. Trying growth under the race's own shelter left 9.
- With no stall left, the window was zero, and no victim seemed to free anything. A race now judges them over at least 25 ms.

**A test changed.** `TestATakeoverInARaceSparesWhatWasSheltered` began from a loan that is now too large. Its service now starts 8,000 MiB lower, and grows at the same pace to the same point. It still fails without the fix that it is for.

**Tests.** One for each fix in `joined_test.go` of `internal/node/envelope`, and the seeds in `late_test.go` of `internal/lab/replay`.

## Still open

Of 3,234 new hostile surges, two restore late. Both seeds held before these fixes, but their groups failed then too: 2 and 3 runs of 100 before, and 4 and 6 after. That is too few to tell whether they got worse. No fix was tried.

| Seed | What the trace shows |
| --- | --- |
| 12200887, 3 s | On 160 full cores, a round for the containers' third was followed within a second by 16 more kills |
| 12200043, 2.2 s | On a full machine, a bad step was followed at once by three hurried victims, whose queue took 1.9 s to work off |

`TestTheEnvelopeAloneKeepsThePromisesUnderAHostilePlanner` passes since [the rule was rebuilt](../designs/rebuilding-the-memory-rule.md). Other hostile seeds still restore late now and then.

Two later seeds [overlent on lucky readings](lucky-readings-overlend.md).
