# Kills for growth that never comes

## The problem

Each run of the headline killed one container that no service needed, and `sudden-growth-kills-too-many` was still open after [a jump stopped counting as a pace](a-jump-is-not-a-pace.md).
I expected one cause. There are three. One was [a wrong reading of a process that ends](../bugs/a-task-was-killed-as-it-ended.md), and is fixed. The two below are narrower, but not gone.

All figures are simulated, with one seed each. Each kill was tagged with its rule, in scenarios that were written for this:

| Scenario | Nodes | The services' memory |
| --- | --- | --- |
| *Rises* | 60 kinds, of 4 to 32 cores | Rises once by 5 to 40% of the request, in 0.1 to 8 s or by stairs. Tasks hold all that they request, or 70% |
| *Jumps* | Two sets of 60 such | The same, in 0.1 to 0.4 s |
| *Headline* | 20 of 30 cores and 90 GiB, all requested | Rises from 45% to 75% in 3 s, beside tasks like the benchmark's |

## The first cause: a pace is carried too far ahead

| Rule | It was | It is |
| --- | --- | --- |
| The planner | It killed when the *requests* did not fit what 0.3 s more of the growth would leave | Requests must fit what the services have taken. Only the pages that batch holds must fit the forecast |
| The envelope, and the keeper | They began when the memory would run out before the next reading's kill could free any, and then freed a whole step's growth | They free what that later kill would be too late for, which is about half as much. One horizon now serves for both |

Each cell is the kills for memory that was not taken, and the share of the ceiling.

| | Before | After | What changes there |
| --- | --- | --- | --- |
| Rises, tasks at 70%, 120 nodes | 287; 0.672 | 242; 0.682 | The planner's part alone |
| Rises, tasks at 70%, 60 nodes | 121; 0.676 | 104; 0.691 | Both |
| Jumps | 162; 0.510, and 118; 0.604 | 153; 0.518, and 96; 0.619 | The envelope's part alone |

`slo_miss` did not move in these. Most of what is left at 70% is not a forecast: the requests no longer fit, though the pages do.
In 90 drawn surges, the guard on restores of CPU broke in 32 before and 28 after, that of memory in 26 and 26, and `slo_miss` in 42 and 41.

The shorter horizon leans on the wake-ups. The stories have none, and there a service that grows by 100 GiB/s is slow for up to 0.2 s longer.

`sublet search --surges` broke no promise in 260 seeds: 90 from 96000000 and 80 from 96100000 with ushers, and 50 from 96300000 and 40 from 96400000 without. The second and third of those had tasks at 70%, which the search does not draw by itself.
Nor did 80 with `--hostile`, from 96200000.

### What failed

**Deleting the planner's forecast.** It is the larger gain where tasks hold all that they request: 96 needless kills became 50 in the rises, and the harvest went from 0.651 to 0.668. `rush` and `large-nodes` did not move.
But victims that are slower to free than their price need that head start. Requests then did not fit for 2.3 s in one test, and two more tests killed more than before.
A lead that goes by the victim's own time to free might keep most of the gain. It was not built.

**Deleting the keeper's copy of that forecast** failed the test that its first step in charge kills in time.

A rise of 100 GiB/s that stops just as the memory runs out still costs what 50 ms more would have taken. No reading tells it from one that goes on, so the bug stays open with a faster test.

## The second cause: a rise takes the head start that batch was admitted on

The headline's kills say "batch held more than could be freed in time". That is the first bound, and no forecast. With 50 GiB idle, the worst surge needs 0.13 s to reach batch, and a container may keep about 0.7 GiB in small pages.
With 22 GiB it needs 0.06 s, and such a container would stall 30 cores for too long. So the kill is needed for the promise, though no service needs the memory. This is now `rise-kills-small-pages`.

| In the headline's scenario | Kills | Share of the ceiling |
| --- | --- | --- |
| **As it is** | 47 of 4,167 starts, with a rework of 0.003 | 0.854 |
| No container grows into memory that the services are taking | 43 | 0.847 |
| Every container is collapsed as soon as they grow | 47 | 0.854 |
| Containers grow only as far as half of the free memory would bear | 2 | **0.482** |
| Containers count on no free memory | 190, mostly for their pages | 0.585 |

The kill is by far the cheapest of these, so none was kept. It needs services that have requested all of the memory. With a tenth unrequested, the same scenario had none of these. It had 16 needless kills of the first cause, and now has 1.

I first took this for the whole of the headline's kills. But in two of its three runs, the detail suggests that the kill came 9 s or more after the rise, and the simulator's all came within 4 s.
Those fit the wrong reading, which the simulator does not have. The headline has not been run again.
