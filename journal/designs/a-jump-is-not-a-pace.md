# A jump is not a pace

## The problem

Redis took 100 MB every 0.6 s. One step of 100 ms read that as 946 MiB/s, and the node killed a task of six minutes that would have fitted.
Four rules carry a pace ahead, and tagging each kill with its rule showed which matter:

| Rule | Looks ahead | Its share of the kills (simulated) |
| --- | --- | --- |
| The planner, while victims can still go at idle priority | 0.3 s | All in `memory-bound`, 39% in `rush`, and 97% beside services that grow like that Redis. These include its kills for a newcomer's pages |
| The envelope, during a violation | Up to 3.2 s | 4% in `rush`. Only this rule words a kill as the report of Redis did |
| Pages, when the reserve is nearly gone | 0.1 s | 1% in `large-nodes` |
| The race | Until all victims are gone | 83% in `large-nodes` |

## The rule

A kill that can wait goes by a pace only once that has been kept up for three steps, or on average for a second. During a violation the node waits for that only if all of the kills could still be made in time, and it then looks again at each step.

The planner also believes two steps, up to 5 GiB/s. One jump can fall into two steps, but then shows at half of its pace at most.

## What each part gains

`sublet search` draws no growth by stairs, so two families of scenarios were written, each of 30 unlike nodes. *Stairs* are 40 on 4 to 32 cores, with 1 to 40 jumps of 0.5 to 10% of the request, 0.15 to 5 s apart.
*Stores* are 30 on 3 to 6 cores and 8 GiB, with jumps of 60 to 180 MiB and tasks of 0.8 and 3.2 GiB. All are simulated, and none broke a promise.

| | Stairs: kills | For memory not taken | Harvest | `slo_miss` | Stores: kills | Harvest |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3,368 | 354 | 0.539 | 0.00013 | 872 | 0.500 |
| **The planner's part** | 3,318 | 313 | 0.544 | 0.00019 | 737 | 0.518 |
| **The envelope's part** | 3,380 | 362 | 0.539 | 0.00013 | No change beside the planner's | |
| Wait and see | 3,339 | 343 | 0.540 | **0.00068** | Not run | |
| All three | 3,273 | 300 | 0.544 | **0.00121** | Not run | |

The envelope's part shows no gain there, since it needs a busy node and a victim that is slow to free. It is kept for the story `forward/doubted`, which is modelled on the report. Neither real run reached it.

On a real node of 2 cores and 8 GiB, a service took 100 MiB 14 times. Before, the planner killed a task of 3.2 GiB at "935Mi/s", though it fitted to the end. With the planner's part it ran on, in both of two runs.

These replays are of this change and [that for restarts](restarts-are-not-surges.md) together, on 4 to 6 nodes. Each cell is the share of the ceiling and the percentage of starts killed, for the seeds 5501 to 5503.

| | Before | After |
| --- | --- | --- |
| `rollout` | 0.60/11.1, 0.70/11.6, 0.67/10.9 | 0.60/11.1, 0.70/11.7, 0.68/10.9 |
| `redeploy` | 0.76/13.8, 0.77/12.5, 0.75/13.8 | 0.77/13.4, 0.78/12.9, 0.77/13.6 |
| `memory-bound` | 0.49/15.6, 0.49/13.7, 0.45/16.1 | 0.54/16.7, 0.53/16.8, 0.50/15.7 |
| `large-nodes` | 0.09/38, 0.08/52, 0.10/48 | 0.09/40, 0.08/51, 0.09/51 |

So these scenarios kill no less. `memory-bound` lends more and kills more, probably since it now waits for a third peak.
No promise broke. `redeploy` broke the guard on restores twice before and once after, and `large-nodes` once broke `calm_slowdown` after, at 3.3.

`sublet search --surges` broke no promise in 360 new seeds (260 from 93000000, and 100 from 93001000), nor in 100 with `--hostile` (11 from 94000000, and 89 from 94001000).

## What failed

- **Wait and see.** In the first half step of a shortage, free nothing ahead, if the race would still be cheap after a whole step's stall. It passes `TestOneSuddenShortageCostsOneKill`, and keeps the promise.
  But services then do stall: it saved 1% of the kills for five times the missed seconds, and with the planner's part restores took up to 1.1 s where they had taken 0.2. I had taken the promise's budget for the only limit, and the guards are tighter.
- **The same, only once the services have stalled.** It changed no figure of the stairs, since a real rise wakes the node on its way. It could only have hidden the bug from its test.
- **Looking again for 0.4 s after any kill,** and not only after a doubt. In the story `steady-growth` it killed eight tasks where five had done.

Two ideas were not built. A bound by what the growing service may still claim gains nothing in `large-nodes`, whose replicas jump together, and in a race a second service may join the first.
And the node already looks again at each sixteenth of the free memory.

So `sudden-growth-kills-too-many` stays open for a rise that comes near to using up the free memory. There a kill that is put off is paid for by the services. [A later change](kills-for-growth-that-never-comes.md) narrowed it again.

An attempt that was dropped is kept as [a patch](../patches/waiting-to-see-a-rise.patch) on c77de65f.
