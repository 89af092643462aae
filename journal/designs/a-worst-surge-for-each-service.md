# A worst surge for each service

## The problem

The envelope is ready for services that jump to 97% of a node and take their memory at 13 GiB/s a core. On a fully requested node of 32 cores that leaves 2.5 core-seconds in which to free batch's memory, which is little in small pages.
A pool could state a milder surge, but only one for all of its services, and nobody knew what figures to give.

## The design

Each service has a worst surge: figures, `learned` or `any`. The agent folds those of its replicas into the one figure that a pool could already state, so the envelope did not change.

| Choice | Why |
| --- | --- |
| One service with no worst surge keeps its node ready for any | A service that passes its statement slows its neighbours. Otherwise one team's annotation would take the default's promise from another's service |
| A record is merged by taking maxima, and fades with the time that each holder measures itself | Agents and brokers can then pass it in any order and any number of times. Nothing is stored, the ledger is not written, and no wall clock can poison it |
| The margins are twice the growth and three points of load, and both fade in 30 days | A surge stays expected for a month. A record that simply expired would fall to the present reading, and forget the daily peak beneath it |
| Only a node that runs the service adds to the time for which it has been watched | A service that ran for a minute yesterday has not been watched for a day |
| A record counts after a day, and only once a broker has sent it | A node's own copy lacks the other replicas' surges |
| A service's starts count towards its record | A restart in place passes no hook. So a service that loads at full speed gains nothing |
| A node that sees worse still goes back to the default for a day | It was there, and covers processes that are no service |

**The first version learned only the growth of memory.** The load seemed to add little in an earlier study, and leaving it out looked safer. That was wrong. On `all-requested` (seed 1, in jobs, 8 nodes, simulated):

| | Of the ceiling | Starts killed |
| --- | --- | --- |
| The default | 0.54 | 33% |
| Growth is learned | 0.58 | 21% |
| The pool states 512 MiB/s, and 97% | 0.59 | 8% |
| The pool states 512 MiB/s, and 90% | 0.96 | 3% |

The budget grows with the cores that the worst surge leaves idle, and 10% is over three times 3%. Half of that file's nodes have no start hook, which a pool's statement covers and a record can't.

## The judge

`restore` is unchanged, and still fires when a surge passes its record. The new `withheld` is the same check over fewer steps: those in which a hurt replica lacks memory, or batch has more than its least CPU, or any container is being freed.
It leaves out only the queue that a service works off by itself. It can't fire without `restore`, so no run's verdict changes. A first version followed the node and not each replica, and did fire alone.

## What it gains and risks

`sublet replay scenarios/NAME.yaml --scale F --jobs --seed 9454`, once without `--learned alike` and once with it. All is simulated, and the seed was not tuned on. Each cell is the share of the ceiling, and the percentage of starts killed. Misses are in bold.
The records come from a first run with another seed, which counts as a day. `day` learned its own, in its day of warm-up. No run broke a promise.

| Scenario | Nodes | The default | Learned | Goal | Guards that the learned run broke |
| --- | --- | --- | --- | --- | --- |
| `rush` | 50 | 0.91/9.8 | **0.90/9.8** | 0.91/7 | `held_unearned_s`; `starts_when_squeezed`, which the default kept |
| `day` | 3 | 0.92/0.3 | 0.97/**0.9** | 0.95/0.5 | `job_finish_ratio` |
| `hover` | 8 | 0.76/1.6 | 0.85/**1.5** | 0.82/1 | |
| `large-tasks` | 4 | 0.68/0.5 | 0.88/0.2 | 0.82/1 | `job_finish_ratio` |
| `memory-bound` | 15 | 0.74/5.0 | 0.75/**5.6** | 0.64/5 | `job_finish_ratio` |
| `rollout` | 9 | 0.85/2.4 | 0.87/3.0 | 0.80/4 | `job_finish_ratio`; `restore.memory.p99` and `starts_when_squeezed`, which the default kept |
| `large-nodes` | 8 | 0.32/32 | 0.32/**32** | 0.22/12 | |
| `big-heaps` | 4 | 0.68/1.3 | 0.87/0.6 | 0.82/1 | `job_finish_ratio` |
| `all-requested` | 8 | 0.55/0.4 | **0.84/13** | 0.95/1 | |

**Where a guard broke, the harvest does not count,** which leaves `hover`, `large-nodes` and `all-requested`. The default broke `job_finish_ratio` in the same five files, and in `all-requested`.

`sublet search --surges --ushers all --seed 91000000`, also simulated:

| The records | Trials | `restore` | Its longest, of each trial's first | `withheld` |
| --- | --- | --- | --- | --- |
| None: the default | 60 | 0 | | 0 |
| `--learned alike`: such surges have been seen | 120 | 0 | | 0 |
| `--learned calm`: the services never surged before | 120 | **7** | 5.8 s | 0 |

That is few trials. A record helps little in them (0.38 of the ceiling by default, and 0.39 with it), since most of their services surge about as hard as any can.

- **`all-requested` kills far more with it.** All of those kills are at birth, for a task's pages, and lose no work. A pool that states 90% and 512 MiB/s has 0.97/6.5 there, so the cause lies in how tasks are admitted under any milder surge. It was not traced.
  The harvest falls short of that pool's, whose statement also covers the half of the nodes that have no start hook.
- `large-nodes` is unchanged to the last digit. Its memory jumps by a quarter of the request at once, which probably makes a record as harsh as the default.
- Nothing was measured on a kernel but that a record is taken. Real readings of memory jump, as when file cache comes to count, so real records may be harsher than simulated ones.
