# Reports that say where harvest and kills go

All figures are simulated.

## The problem

The ceiling runs tasks at full speed. A thread at idle priority is slower, so memory fills first, and a rule was blamed for harvest that none could have had.
One count of kills also hid that most came at birth and hit the same task again. And since each simulated task drew its own pages, a scheduler could learn nothing from a job.

## What was chosen

| Question | Choice | The other way |
| --- | --- | --- |
| Who sorts the kills? | The judge, from the machine's record: the end's reason and cause, the work done, and the idle memory of the next 10 s | A study's books inside the machine read the text of each end, and needed one goroutine. They could also say where the harvest went, which the report can't |
| What is a job? | A line of the mix. `--jobs` splits a line by its pages | Jobs of the real queue, with rows and names. Those would test more of the scheduler, but it learns single tasks of one kind in the same way |
| A job's share of what? | Of the mix | Of the arrivals. With a backlog for each job those follow the starts, so a starved job would always pass |
| When is the share a guard? | Only in jobs, and for jobs whose share comes to 30 successes | Always. Earlier files would then change their verdict, and a list of tasks has hundreds of tiny lines |
| Long tasks that still run at the end | Left out | Counted as never killed, which flatters a short run |

On `rush` with 100 nodes and seed 11, every earlier key of the report is unchanged. The new ones agree with the study that used the other method:

| | The study, two seeds | The report |
| --- | --- | --- |
| Roofline over ceiling | 0.97 | 0.97 |
| Starts killed, % | 12.9 | 13.1 |
| For memory that was taken; that was not | 6.2; 2.2 | 6.2; 2.4 |
| At birth; the same task again | 2.6; 1.5 | 2.4; 1.6 |

## What it shows at once

In jobs, `rush` and `long-tasks` break the new guard. The largest tasks in small pages fit no node there, and finish nothing. The judge does not excuse them, since it would have to share the node's rule to know that.

The roofline still ignores peaks that return, so it is too high for `large-nodes` and `memory-bound`.
