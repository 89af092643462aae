# A lapsing lease emptied a busy node at once

**Found by** replaying busy nodes whose agents stuttered while their leases ran out. Services were disturbed for up to 2.9 s, in 7 of 8 runs of 200 nodes. All figures are simulated.

**It was wider than that.** A random family of such runs varied the machine, the load, the share of huge pages, the stutter and what was cut off. 34 of its 150 runs broke the first promise, by up to 5.6 s.
Three of those had no stutter at all. The stutter mattered mostly because it stopped the collapses, and so left more small pages. The searches had missed all this: `--surges` never lets a lease lapse, and the plain search has mild loads.

**Causes.**

- A node may hold four budgets of teardown, because it is meant to be emptied in four batches. The agent never made those batches. It began to shed 9 s before the end of the hold, one container at a time.
- On a busy node it killed all the rest 7.5 s before the end, which is how long victims could take at idle priority. So it had 1.5 s for work that needs 10.
- A container with no notice was killed 2 s earlier still, when the others got theirs.
- The keeper had a schedule of its own, and neither process knew of the other's batches.

**Fix.** The agent and the keeper follow one timetable, which depends on nothing but the lease (`reclaim.Timetable`). With the default lease, batch may cost 0.92 budgets for each batch that is left:
three from 13.5 s after the last renewal, two from 16.7 s, and one from 19.9 s. While the next batch has victims, no container grows and no other kill that can wait is made.
If the services could not bear the last batch yet, the agent waits with it until the victims can only just be gone in time at the highest weight.

| Tried | Runs that broke a promise |
| --- | --- |
| Nothing | 34 of 150 |
| A timetable in the agent, whose next batch is a demand with a deadline. The envelope then took parts of it early, just after the last batch | 4 of 450 |
| The keeper keeps to the same amounts, by its own schedule | 6 of 450 |
| No early parts. These and the rest ran on a harder family: 32 or 64 cores, loads of up to 97%, and hardly any huge pages | 33 of 120 |
| The keeper's schedule allows for its being late. It still took two batches at once when the agent had just taken one | 5 of 120 |
| **One timetable for both, which no longer moves with the cost of the last batch** | **0 of 150**, and 0 of 220 with a surge of memory too |

**A wrong guess.** The first idea was to pace the agent's last kills by the keeper's last batch. In one of the two cases that were traced, the keeper had killed nothing.

**Cost.** An outage that lasts over 13.5 s now costs a node some containers if it holds over 2.76 budgets, and so on for the later batches. Before, a calm node lost none until about 22 s, and a busy one lost all at 17.5 s.
A timetable that went by the present load would spare the calm node, but a surge may come at any moment. These kills now have the reason `lease_expired`, and not `reclaimed_memory`.
A late last batch counts on the write that raises its victims' weight, which [once failed](kills-for-a-lease-counted-on-a-write.md). The agent runs that risk only when an earlier kill would hurt the services.

These runs have this fix and that for [lucky readings](lucky-readings-overlend.md), on seeds that were new. No surge broke a promise, before or after. Each `compare` is one run, and a seed moves it by about 0.02.

| Before, and after | Of the ceiling | Rework | Kills a node-hour |
| --- | --- | --- | --- |
| `sublet search --surges --seed 60000000 --count 1000` | 0.337, 0.337 | 0.180, 0.179 | |
| The same with `--hostile --seed 61000000` | 0.194, 0.194 | 0.296, 0.293 | |
| `sublet compare`, seed 77123: `rush` on 40 nodes | 0.661, 0.668 | 0.092, 0.079 | 45.6, 45.9 |
| `hover` on 4 | 0.442, 0.443 | 0.000, 0.001 | 1.4, 1.9 |
| `small-nodes` on 6 | 0.687, 0.671 | 0.074, 0.073 | 17.4, 21.0 |
| `small-nodes` on 11, the mean of four more seeds | 0.732, 0.725 | 0.046, 0.047 | 14.4, 14.5 |
| `outages` on 40 | 0.367, 0.364 | 0.394, 0.393 | 283, 281 |

The replays that found the bug now pass on 24 seeds, with a longest disturbance of 1.3 s. So do 150 more runs of the harder family.

**Left.** An operator's deadline has no timetable. The node sheds down to one batch as soon as it hears of it, which is enough only if the deadline is some tens of seconds away.
A lease with a hold under 13 s has no room for four batches.

**Test.** `TestABusyNodeWhoseLeaseRunsOutIsEmptiedInBatchesThatItsServicesCanBear`. Each of its six cases failed before, at 2.7 to 5 s.
