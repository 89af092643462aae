# The lending rule

The baseline's rule (idle less a fixed margin) harvested 0.60 of the ceiling in `rush` and lost a fifth of its work. The targets were 0.88
with 0.08 lost, and for `hover` 0.84 with 0.015. This is how the rule came to be what it is, and what still stands in the way.

Every figure here is simulated: `sublet replay` at 400 to 1,000 nodes for `rush`, and 32 to 100 for the others. Two runs that differ only
in a knob differ by about 0.003 through chance. "Harvest" means harvest over the ceiling. I tuned on `rush`, `hover`, `traces`,
`hover-periods` and `memory-bound`. `small-nodes`, `redeploy` and `long-tasks` were only looked at.

## Two estimators

Commit `825b5de` holds both, with every knob in the environment (`T_NAME`). They share the limit, the squeeze and the memory guard.

- **Follow, and hold back by habit** (kept): offer what is idle now, and less only where a peak has come twice.
- **Percentile** (`T_PERCENTILE=1`): offer what a percentile of a decaying histogram leaves, as Borg's and Koordinator's predictors do.

Each cell is harvest, rework, kills and reversals a node-hour; seed 31.

| | `rush` | `hover` |
| --- | --- | --- |
| Follow | 0.870, 0.113, 50, 31 | 0.822, 0.026, 2.6, 21 |
| Percentile: p50 CPU, p95 memory | 0.807, 0.133, 63, 31 | 0.771, 0.065, 11, 65 |
| Percentile: p90, p99 | 0.740, 0.140, 51, 23 | 0.522, 0.007, 0.6, 3.8 |

A histogram can't tell one surge from a habit, so it stays shut after the ebb. It also can't tell a 20 s spike, which a squeeze rides out,
from a 2 min one. Its high setting is the only thing that met `hover`'s rework, at two thirds of the harvest.

## Each mechanism off

Same commit and seed. A dash means no change.

| Off | `rush` | `hover` | Verdict |
| --- | --- | --- | --- |
| Waiting out dips that usually pass | - | 0.700, 0.176, 69, 26 | The largest gain |
| The cap from recurring CPU dips | - | 0.826, 0.076, 18, 22 | Kept for rework and kills |
| Counting on containers to end before the next peak | - | 0.812, 0.022, 2.2, 20 | Kept: on a sawtooth heap it gave 0.55 to 0.66, on rare memory jumps 0.48 to 0.72 |
| The damper on rises | - | 0.824, 0.022, 2.4, 62 | Kept: a third of the reversals for 0.002 |
| Closing ahead of a ramp | 0.859, 0.128 | 0.818, 0.029 | Kept |
| Offering the CPU that batch itself makes look busy | 0.855, 0.109 | 0.820, 0.024 | Kept |
| Stopping batch after a tight step | 0.867, 0.116 | - | Kept: with only half a stop, `restore` p99 was 300 to 1,000 ms |
| Placement by outlook | 0.865, 0.118 | 0.817, 0.031 | Kept, barely. `long-tasks`: 0.959 against 0.958 |

## Built, measured and thrown away

| Idea | Result |
| --- | --- |
| A steady offer (the minute's mean) on nodes with a fast wave | 0.80 on such nodes, against 0.96 for following with damped rises. Long tasks stay in from one crest to the next |
| Large tasks only on the coolest nodes | Rework 0.142 to 0.137, and the large tasks' share fell to 0.41. Even with almost none of them started it was 0.123 |
| Short tasks on nodes whose outlook is under 0.6 of the target | `hover` 0.807 against 0.812 without |
| Short tasks on nodes that had lost work lately | Spiky nodes' rework 0.070 to 0.060; the fleet's unchanged |
| Trying each container as the first victim, to beat greed | 0.1249 against 0.1251 |
| Killing early, for where a ramp is heading | Worse: 0.855 against 0.859 |
| Learning a spike's usual length, to save the oldest containers from a third spike | 0.062 to 0.093, against about 0.06 |
| Letting large tasks be passed by 2 or 3 lengths of the queue | +0.006 in `rush`, but under overload their share fell to 0.52. It is 0.5 lengths |

## Wrong guesses

- **That the rush's rework was a matter of tuning.** Twenty knobs moved it between 0.11 and 0.14. A trace of one hot node showed why:
  its batch CPU goes from 14 cores to 0.9, a third of a request is promised, and so 2 cores of containers survive. What was in hand is lost,
  whoever is picked. Lending less beforehand lowers rework and harvest together.
- **That a flinch was free.** A second with batch stopped read as "no CPU available", and the squeeze then killed everything. A smaller
  margin made *harvest* worse, which gave it away. Planning now ignores flinches.
- **That interference is 0.1.** All the scenarios use it. On 36 random variations of the rush (8 to 96 cores, other work, targets,
  noise and interference), services at 0.2 and 0.3 missed in up to 14% of seconds: batch stopped, the load looked light, batch came back
  at once. Each node now measures its own. My first estimator drifted to zero, because batch's small moves follow the load; only large,
  planned rises count. The worst group then missed 0.5%, and it is one with a spike every two minutes.
- **That memory could be taken at the last moment.** Looking 150 ms ahead passed every replay. On a loaded machine, steps 100 ms late
  stalled hot services, whose backlog then took 3 s to clear: 24 `restore` violations at 20,000 nodes. It is 300 ms now. Separately, each
  dying victim overlapped the next, so allocations stayed over idle memory for more than 2 s with no shortage at all (seed 252332).
- **That containers' ages tell how soon they end.** Where they are often killed they are young, so the node lent more and killed more.
  Field case V3 caught it.
- `1/turnEvery` became integer division when the knobs became constants, and the damper never reopened. The test now has a lower bound.

Safety cost harvest: `rush` was 0.873 before the last three of these, and about 0.858 after.

## What stands in the way

- **`rush`.** Nodes are 98% full, so the gap is rework, as above. Only foresight of which nodes will be hot, or checkpoints, would remove it.
- **`hover`.** Nodes with a swinging heap reach 0.70, since the ceiling follows memory down and up, and tasks outlast the swing. Lending into
  the swing gave 0.74 for 19 kills a node-hour. Nodes with the 5 min wave reach 0.72, held by a third of a request through each trough.
  Most rework is on spiky nodes: about 0.8 times an hour, spikes fill over 42 s of a minute, and then the promise kills every container.
- **Harsher fleets.** Of 36 fresh variations, not tuned on, none broke a promise but 17 broke a guard. Ten had `slo_miss` of 0.0010 to 0.0025:
  a jump within one step costs a bad second unless its room is kept free all the time. Four had a `slowdown` p99 over 3, up to 11 where
  noise moved a twelfth of the machine within a second. Capping the offer by the last minute's mean did not help. In three, the largest tasks
  (20 GiB, on nodes of 32 to 128) started at 0.09 to 0.41 of their share.

## Noisy counters

A real kernel's 100 ms readings scatter with the luck of arrivals: 0.5 cores at 85% of 8, and 0.9 at 85% of 32. The first rule took that
for load, and fell from 0.75 to 0.56 (absolute) in `rush`. A Kalman filter that finds its own gain brought it back to about 0.69.

`counters: noisy` puts that noise in the simulator. It is not the default, and that was a close call. Against: the kernel showed no harm at
margins that the noisy model calls a jam, since the model's queue already averages over arrivals, so neither setting matches it; and the
targets and the peers' figures are for smooth counters. For: smooth counters flatter harvest by about 0.05 of the ceiling. The figures page
gives both, and the real kernel's own, which are lower than either.
