# One rule of admission

Figures are simulated, on 4 to 40 nodes with no ushers, unless a section says otherwise. A pair such as 0.72/13 is the share of the ceiling, and the percentage of starts that are killed.
Differences under 0.03 or 2 points are noise. *In jobs* means that the tasks of a line share their pages. The rule was tuned on seeds 1 and 2.

## The problem

Outside surges most kills hit a task at birth, and many hit the same task again. The scheduler interpolated between a node's two rooms, and the node then applied another test.
An empty node was also sent any task, even one that was known not to fit it. `all-requested` killed 37% of its starts in jobs, and two thirds of those were repeats.

## The rule

A node shows the largest request that it would let grow for each of three kinds of pages, and keeps room for a newcomer by the same function (`sizer.reservation`).
The scheduler sends a task only to the room of its kind, and a task that no node could hold waits outside the line and says what would fit.

## The result

With ushers and in jobs, on the seeds 7301 and 7302. Only `uneven-rooms` had been looked at on those, for [the last fix](#a-job-that-few-nodes-can-hold). "Before" is 616bb9a6. "After" also has the other changes that were merged meanwhile.
*Again* is the percentage of starts that kill the same task again. Turnaround is the median, in seconds. The last column has the least share of finishes among the jobs that finish at all. `hover`, `rollout` and `day` were not run.

| | Nodes | Before | After | Again, before | After | Turnaround | Least share |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `all-requested` | 8 | 0.53/34, 0.52/32 | 0.61/0.4, 0.59/0.7 | 22, 20 | 0.3, 0.2 | 124 to 136 | 1.1 to 1.1 |
| `big-heaps` | 4 | 0.54/7.5, 0.59/7.4 | 0.65/1.0, 0.67/1.7 | 1.1, 1.8 | 0, 0.1 | 283 to 285 | 1.0 to 1.1 |
| `large-tasks` | 4 | 0.64/7.9, 0.60/7.7 | 0.66/0.6, **0.56**/0.6 | 3.8, 3.6 | 0.1, 0 | 198 to 186 | 0.8 to 0.9 |
| `large-nodes` | 8 | 0.25/39, 0.31/44 | 0.25/33, 0.29/37 | 26, 24 | 21, 18 | 192 to 199 | 0.5 to 0.7 |
| `memory-bound` | 15 | 0.73/5.8, 0.70/6.4 | 0.71/5.0, 0.71/6.7 | 0.4, 0.7 | 0.3, 0.6 | 146 to 145 | 1.0 to 1.0 |
| `rush` | 40 | 0.89/9.4, 0.90/9.2 | 0.90/**10.0**, 0.90/**10.3** | 1.2, 0.8 | 0.8, 0.6 | 112 to 117 | 0.8 to **0.6** |
| `uneven-rooms` | 12 | 0.96/13, 0.95/13 | 0.94/0.9, 0.94/0.3 | 5.4, 5.5 | 0.2, 0 | 243 to **270** | 0.22 to 0.22 |
| `churn`, not in jobs | 40 | 0.73/0.8, 0.78/0.9 | 0.74/1.2, 0.77/0.9 | 0 | 0 | 6 to 7 | 1.0 to 1.0 |

On seed 7301, `rush` and `large-nodes` each broke `starts_when_squeezed` by one start, which was not traced. That guard had just been made stricter.
No promise broke in 220 new surges, before the last fix: 120 with ushers from seed 91400000, and 100 without from 91500000.
After it, **1 of 100 broke one**: `sublet search --surges --ushers all --seed 91600099`, where a service missed its target for 2.3 s. The code before passes that seed.
It is a node of 2 cores whose ushers are hindered and whose services have no probe. Nothing starts or dies in that time: the breaker stops batch, lets it run after 1.2 s, and the service misses again.
So the rule only changed what ran there. [The tighter test of the ushers](are-the-ushers-safe.md#the-breaker) cured it: with that fleet, those faults and other luck, 19 runs of 24 break the promise under the old test, and none of 100 under the new.

## The first result, without ushers

In jobs, on seed 32. Nothing was tuned for it, but the kills of `large-tasks` on that seed were read once. "Before" already remembers random peaks.
*Again* is the percentage of starts that kill the same task again. Turnaround is the median and the p99, in seconds. The last column has the least share of finishes among the jobs that finish at all before.

| | Before | After | Again | Turnaround before | After | Least share |
| --- | --- | --- | --- | --- | --- | --- |
| `rush` | 0.69/13.1 | 0.76/14.7 | 1.7, 1.2 | 142, 3,850 | 154, 3,950 | 0.8, **0.5** |
| `day` | 0.71/3.3 | 0.71/0.7 | 1.4, 0 | 136, 3,250 | 132, 3,000 | 0.7, 1.0 |
| `hover` | 0.46/1.4 | 0.53/2.0 | 0, 0 | 445, 5,300 | 410, 4,700 | 0.6, 0.7 |
| `large-tasks` | 0.47/9.8 | 0.47/1.5 | 4.2, 0 | 270, 9,200 | 270, 9,200 | 1.0, 1.0 |
| `memory-bound` | 0.55/5.3 | 0.54/5.5 | 0.7, 0.4 | 186, 4,750 | 182, 5,100 | 1.0, 1.1 |
| `rollout` | 0.76/0.4 | 0.75/0.3 | 0.1, 0 | 275, 6,900 | 270, 6,000 | 1.0, 1.0 |
| `large-nodes` | 0.08/52 | 0.08/40 | 39, 26 | 395, 5,299 | 415, 4,255 | 0.9, 0.9 |
| `big-heaps` | 0.47/3.5 | 0.52/1.5 | 1.0, 0 | 415, 11,199 | 395, 11,812 | 0.9, 0.9 |
| `all-requested` | 0.42/31 | 0.51/0.4 | 20, 0 | 170, 4,500 | 190, 5,272 | 1.0, 1.1 |
| `uneven-rooms` | 0.85/9.4 | 0.94/2.5 | 4.9, 0.9 | 300, 1,780 | 285, 1,800 | 0.2, 0.2 |
| `uneven-rooms`, not in jobs | 0.70/18 | 0.70/14 | 5.0, 3.0 | 250, 2,650 | 240, 2,750 | 0.2, 0.2 |
| `churn` | 0.75/0.1 | 0.77/0.8 | 0, 0 | 6, 67 | 7, 57 | 0.9, 0.9 |
| `churn`, not in jobs | 0.72/0.5 | 0.74/0.8 | 0, 0 | 6, 62 | 7, 59 | 1.0, 1.0 |

`hover` broke `calm_slowdown` on that seed, which was not traced. In `uneven-rooms` in jobs, the smaller of the two costly jobs fell from 0.6 of its share to 0.3, and the larger finished 260 for 217.
Seed 31 was worse for `large-tasks`: with seed 1 it has 0.43 for 0.49, while its tasks of 48 GiB get twice their earlier share.

## Nodes that stood empty

The first version failed four fault replays, all on the check that no node stands empty while tasks wait and none has its first start. No promise broke. A dump of the line and the rooms showed three causes.

| Replay | Cause | Fix |
| --- | --- | --- |
| Drawn rush 18 | Four like ends had put 25 tasks in a lane for dear pages. A later end ended that belief, but only a task that placement chose was ever looked at again, and it chose none | A lane follows what is now expected of its first task, once a second |
| Drawn rush 100, on a cold host | 40 tasks of 6 GiB were expected to need 863 MiB in small pages. Only busy nodes could hold that | A trial, below |
| Random faults 1000093 | All four waiting tasks had been killed once for 5.3 GiB, and the empty node holds 2.1 GiB | A trial |

**The trial.** Pages are in doubt if only single tasks that look alike have shown them, or one kill that did not blame the program. A lane in doubt that has started nothing for 10 s may send one task to a node that is empty.
The wait doubles with every eight trials in a row, so a lane that is stuck for an hour costs about 45 kills at birth, on nodes that had nothing to do. A listed job's tasks get no trial for what their siblings showed.
In the last two replays the guess was right and the trial is killed. That is its price.

- **The check was not changed.** The first version let it excuse a task whose own kill named more small pages than the empty node states. That is not as strict: both figures come from the system under test, so a node that understated its room, or a kill that overstated its need, would pass.
- **A wait that grew with the time that a lane had stood still** still failed rush 18. A surge stalls every lane for minutes with no empty node, so the first trials after it came 25 s apart.
- **One lane for both doubts** failed it too. Killed tasks return to the front, so they took every trial and hid the stale belief behind them.

## Two more finds

**A sweep's pace ignored ushers.** The rule said that no node of `large-nodes` could hold 16 GiB that must turn huge, and that job fell from its whole share to nothing. The node now takes the idle cores for each thread, up to 0.8,
and believes a rise only over 30 s. By itself that gives the job 1.5 and 1.2 of its share on the seeds 1 and 2, and cuts rework from 0.25-0.27 to 0.19-0.20. On seed 1 it adds 0.01 of harvest to `big-heaps`, `large-tasks` and `all-requested`, and a point of kills to `rush`, which is noise.

**`hurried-kills-join` stopped showing, by chance.** The scheduler's new choices moved its one seed. About 100 directed and random tries did not bring it back, so it was traced on the old code.
The planner was not the killer, as had been thought. The envelope let containers start while it had stopped batch for boosted victims, killed them for the budget, and so kept the boost on: 30 kills a second for 40 s.
Now nothing starts during that stop. With the old code and that one line switched on at 292 s, the run is the same until then, the kills end within 2 s, and no promise breaks.

## A job that few nodes can hold

With ushers, the costly job of `uneven-rooms` fell from 0.21-0.23 of its share to 0.12-0.16. The old rule had forced its way in by kills. Letting it claim sooner raised the kills to 11%, which showed a hole in the rule:
the room for small pages counted on part of a large request turning huge, so it showed 13 GiB where 5.5 were left. The scheduler filled that with four tasks that stay small.

| Change, on 45 minutes of seed 1 | Harvest and kills | The costly job's share |
| --- | --- | --- |
| The old rule | 0.94/11 | 0.24 |
| The new one | 0.97/3.2 | 0.19 |
| It claims six times as soon | 0.83/11 | 0.41 |
| Nodes collapse their tasks when the room for small pages is short | 0.97/2.0 | 0.17 |
| The scheduler sends no more small pages at once than one container may hold | 0.98/0.8 | 0.13 |
| **The room counts on no huge pages** | 0.93/1.6 | 0.23 |
| That, and it claims six times as soon | 0.86/3.0 | 0.36 |

A task that is partly huge now asks that room only for its small part. The short run flatters the share, since tasks are passed less early in a run: over two hours it was still 0.12-0.16.
So **a lane also claims sooner in proportion to the nodes that can't hold it**, up to four times. On the seeds 1 and 2, 1.7 times as soon gave 0.15-0.17, and 2.5 times 0.19-0.20. Three times gives the table's 0.22.

Share and harvest trade against each other, since a node that is full of small pages has no time left to free anything else. With the roomy nodes to itself the job would have about 0.4, so no placement meets the guard's 0.5.

## What each part gains by itself

| Part | Gain |
| --- | --- |
| Peaks that come at random are remembered for four mean gaps, and at least 15 minutes | `large-nodes`, three seeds: 0.08/58 to 0.09/47. With a floor of 5 minutes, 50%. `hover` is unchanged |
| Expecting such a peak at any moment, as well | Nothing. Dropped |
| No stride under a 48th of a container's memory before its collapse has ended | Nothing under the old rule (`large-tasks` in jobs 0.49/15 to 0.48/14). Under the new one 0.43 to 0.47, and `calm_slowdown` holds |
| No timer for a task whose program fits no node | No run here is longer than the timer's 6 hours, so only a test shows it. The timer stays where the node may only have been short of huge pages |
| A known task gets no allowance on a nearly empty node, and a hopeless one goes as soon as it is stuck | `large-tasks` in jobs: repeats from 3.4% to 1.5% |
| A second try goes only to a node that is empty when it is chosen, and 2 GiB at birth is proof | The same, from 1.8% to 0 |
| A job that no node could hold at this load waits, and a dearer kind never fits where a cheaper one does not | `day` in jobs: kills for pages from 1.6% to 0.4% |
| One that waits for another slow container does not close the room | `churn` from 0.62 to 0.67. The whole loss was on the nodes of 256 cores |
| Quick tasks are paced by the unrequested memory, as before | `churn` from 0.67 to 0.71 |
| A shorter last stride where there is time for it | A job of 4 GiB in `all-requested` finishes, which the rule had declared too large. That costs 0.07 of harvest |
| A lane that lacks room for pages claims a node after 6 times the usual wait, in place of 8 | `rush`: the largest tasks' share from 0.5 to 0.7-0.9, for up to 0.02 of harvest |

## What failed

- **Taking an unknown task for the dearest kind** made `uneven-rooms` 0.49 for 0.58, with no fewer kills.
- **Reporting the pages of heaps that were never collapsed** made `churn` in jobs 0.67 for 0.70, and gives a third of the ledger's records a remark.
- **Believing one end of tasks that only look alike** failed 8 of 2,000 trials of random faults: one costly task made all of its size shun the smaller nodes, which stood empty. Only a job's first end is believed now.
- **Projecting every newcomer's pace** killed tasks of 12 GiB at 9 GiB, since their last stride needs no collapse.
- **Claiming four times as soon** gave the costly job of `uneven-rooms` 9% more finishes, and lost 0.10 of harvest.
- **Letting every newcomer wait its 9 s** was a deadlock on a kernel, where several samples together left none its room. The youngest goes at once again.

## On a kernel

One node of 3 cores and 16 GiB ran five jobs at once: 6 tasks of 1.5 GiB in small pages, 4 of 3 GiB that had to be swept, 3 of 4 GiB born huge, 2 that used 300 MiB of 8 GiB, and 4 of 9 GiB that fit nowhere.
It is one run each, before the last change to the strides. No benchmark of placement has been run.

| | The four jobs that fit took | Their kills | Kills of the fifth |
| --- | --- | --- | --- |
| 0.5.0 | 44 s | 7 | 2 |
| The new rule, with that deadlock | 70 s | 9 | 3 |
| The new rule | 46 s | 4 | 2 |

## A job that uses less than it requests

The rule took a task to fill its request. So once its pages were known, a job went only to nodes that could hold its whole request in them, and could wait for good beside the node that had run its first tasks. 0.5.0 had no such fault.
Three exceptions already patched that guess: `modest`, `fewPages`, and the test for `BornHuge` in `holdsBack`. The first and the last asked whether *any* node could hold the job, so one roomy node that the job could not use defeated them.

A job now learns its highest peak with its pages, and may go to a node that could hold only that. An exit that its own node's room contradicts wipes what was learned, and every lane follows what is now expected of its first task.
Nothing of this is stored, so no format changed.

Two real nodes of 2 cores ran a job of 12 tasks in small pages, which selected the node whose services had requested everything. Each cell is one run, with a limit of 70 s.

| Each task | Before | After | What held it |
| --- | --- | --- | --- |
| Uses 1.9 GiB of 10 | 1 finished | All, in 57 s, with no kill | The guess |
| Uses 0.55 GiB of 2.5 | 3 finished, with 2 kills | All, in 40 s, with 3 kills at birth | The first kill had put the rest in a lane for 2.5 GiB of small pages. Later exits ended that belief, but only lanes in doubt were looked at again |

I had expected the guess in both, and the second was found by a badly sized first try. No simulated scenario has tasks that use less than they request, so replays show only that nothing else moved.
On seed 9460, eight files stayed within 0.012 of the ceiling and 0.4 points of kills. On seed 9710, `rush` went from 0.857/11.0 to 0.854/11.8.

| Option | Verdict |
| --- | --- |
| Size a task by its peak on every node | Not built. A node keeps room for a paused newcomer's whole request, and reports no small pages under a sixth of that. So this would send tasks to rooms that kill them |
| Only forget what a node contradicts | It leaves out a job whose first tasks ran on the roomy node |
| Go by the last peak, and not the highest | Not built. Each success elsewhere would reopen a node that had just killed a task |
| Drop the test for `BornHuge` too | It stays. A node's stated room rises only by two steps, so a job that just fitted could wait 6 hours for one step. `modest` and `fewPages` are gone |

## The table of seed 9460

The manual had these until the two changes above and in [the CPU rule](the-cpu-rule-with-ushers.md#staying-open-only-while-batch-gets-the-idle-cores). They are in jobs, with ushers that are fitted to a machine with dear interrupts.

| Scenario | Nodes | Of the ceiling | Goal | Starts killed | Goal | Rework | Broken guards |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `rush` | 100 | **0.86** | 0.88 | **10%** | 7% | 0.06 | `held_unearned_s`, `starts_when_squeezed` |
| `hover` | 24 | 0.74 | 0.65 | **2.7%** | 1% | 0.01 | `held_unearned_s` |
| `large-tasks` | 4 | **0.60** | 0.62 | 0.6% | 1.5% | 0.00 | `job_finish_ratio` |
| `rollout` | 9 | 0.81 | 0.80 | 3.4% | 4% | 0.04 | `job_finish_ratio`, `starts_when_squeezed` |
| `memory-bound` | 15 | 0.76 | 0.62 | **5.2%** | 5% | 0.03 | `job_finish_ratio` |
| `large-nodes` | 8 | 0.32 | 0.22 | **33%** | 12% | 0.27 | `starts_when_squeezed` |
| `big-heaps` | 8 | 0.67 | 0.63 | 0.5% | 2% | 0.00 | `job_finish_ratio` |
| `all-requested` | 16 | **0.55** | 0.58 | **1.1%** | 1% | 0.00 | `job_finish_ratio` |

## What is left

- **A real program takes longer than 0.4 s to show in the room**, since it is not paused until it has touched its memory. So a job's first tasks are sent together, and some are killed. The simulator does not show that.
- **`large-nodes` still kills a third of its starts, and nearly none at birth.** A node must lose its tasks to two or three jumps before it believes in them, and the run has only about seven.
  Over an hour with a warm-up of 20 minutes it has 0.29/11, on one seed. Believing the first jump was not tried. That jump alone should cost about 20% of the short run's starts (arithmetic).
- **`job_finish_ratio` still breaks wherever a job fits no node,** as with 24 GiB in small pages, or 2 GiB in `all-requested`. Such a task could not be freed within the promise. It says so after one kill.
  The 20 GiB of `big-heaps` that must turn huge also finish nothing, before and after.
- **With one backlog for all jobs, `uneven-rooms` harvests 0.20 for 0.40,** and with ushers 0.33 for 0.52, on the first version. Both jobs then get their exact share, and the costly one finishes 373 for 240, but its tasks fill the backlog of two a node and no others arrive.
  The old rule emptied that backlog by killing 62% of its starts. `large-tasks` loses some harvest in the same way, as its tasks of 48 GiB now get their share.
- **A large heap that must be swept fits no node while services are busy**, since its pause would be too long. Some of those used to get through, because a pause does not count above 70% load. Jobs of 12 to 16 GiB at 80% huge lose share in `rush` and `large-nodes`.
- The Kubernetes adapter uses the same room, but still forgets a need after 6 hours.
- The planner's part fell from 549 lines to 449. **The node's whole rule is still larger than at 23c370b3:** 7,172 lines for 6,276, counting `planner`, `envelope`, `reclaim` and `headroom`.
  Two more clauses showed no gain when switched off in `churn` and `all-requested`, on one seed: `goingOn` and `unclaimable`. They stay until a kernel and `churn-fast` have been tried without them.
