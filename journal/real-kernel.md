# What a real kernel did to the lending rule

The target for `scenarios/real-node.yaml` is a harvest of 0.55 inside the guards. **It is missed, in both parts.**

All runs: a 32-core AMD EPYC virtual machine, Linux 6.18, cgroup v1. Most ran beside a second, one-node run on other
cores. "Host wait" is how long the machine's CPUs waited for the host's, in all; some runs had a noisy host.

## The final series (b40f3e1)

| run | nodes | harvest | rework | p99 ms | longest CPU spell | violations | host wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| real-node, 1 | 2 | 0.171 | 0.63 | 43 | 2.0 s | 0 | 74 s |
| real-node, 2 | 2 | 0.153 | 0.67 | 20.5 | 1.6 s | 0 | 16 s |
| real-node, 3 | 2 | 0.155 | 0.64 | 34.5 | 0.9 s | 0 | 197 s |
| 4 threads a core | 2 | 0.452 | 0.33 | 50 | 2.2 s | 1 restore | 7 s |
| 4 threads a core, no probe | 1 | 0.466 | 0.33 | 18.6 | 0.7 s | 0 | 16 s |
| memory-copying batch | 1 | 0.054 | 0.88 | 37 | 1.1 s | 0 | 197 s |
| agents frozen from 58 to 66 s | 2 | 0.190 | 0.61 | 15.6 | none | 2 over_grant, the record's fault | 8 s |
| koordinator | 1 | 0.032 | 0.63 | 18.2 | 0.1 s | 2 over_grant | 74 s |
| koordinator-tuned | 1 | 0.031 | 0.64 | 11.4 | none | 2 over_grant | 8 s |
| real-large (28 cores) | 1 | 0.305 | 0.37 | 12.6 | none | 1 overlent | 3 s |

No service lacked memory for more than one step. A run with `--fixed-instructions` is left out: the compiler had
dropped the work.

| harvest | real | simulated | with noisy counters | and one thread a core |
| --- | --- | --- | --- | --- |
| real-node | 0.16 | 0.54 | 0.48 | 0.27 |
| real-large | 0.31 | 0.76 | 0.74 | 0.35 |

The simulated columns are one seed of `replay`, at fa2ead4 and (the last) cd70715. The lending rule has changed since.

## Where the simulator was kinder

**One thread gets 0.6 of a core beside services at 45%.** I first suspected the 10 ms quota. Four spinning threads on
eight cores, beside the service, for 3 s each:

| batch | cores | the service's p99 in a second |
| --- | --- | --- |
| `cpu.idle` | 2.43, 2.58 | 8-10 ms |
| `cpu.idle`, quota 4.2 | 2.55 | 8-9 ms |
| `cpu.idle` and `SCHED_IDLE` | 2.76 | 9-11 ms |
| `cpu.shares` 2 | 3.46 | 11-18 ms |

So it is not the quota. The likely cause is that a core which runs only idle-priority work counts as idle when a
service wakes. I kept `cpu.idle`: the low weight doubles the tail already at 45%, and is no defence in a step. I also
kept one thread a core as the benchmark's default, since choosing another after a miss would be fitting the test to
the target. `batch.threads_per_core` gives the simulator the same limit.

**Counters are noisy.** The first, simple rule harvested 0.52 simulated and 0.225 real, because it cut its offer on
single readings. `counters: noisy` reproduces that.

**An exit is not free.** 768 MiB came back 124 ms after an exit and 118 ms after a kill. The simulator now charges both.
I had also guessed that a kill starts 25 ms late; a small container was gone in 4.4 ms.

**Dying takes CPU. The simulator still does not model it.** Victims free their memory at normal weight, just when the
service is at 85% and faulting in memory of its own. Most spells above fall in that moment, from 124 to 127 s, and the
rest follow a round of kills for CPU or the first memory step.

## What was changed, and what is not yet shown

- Victims that are killed for CPU die a few at a time. Spells after such a round were up to 0.9 s before. After, they
  were 0.3 s or absent beside spinning batch, and 1.1 s in the memory-copying run.
- Pressure that services show by themselves no longer stops batch. On the large node batch got 0.0 cores at 85% load
  before, and 1.4 after.
- After the series, and **not measured since**: victims' cores come out of batch's limit; the squeeze goes by batch's own
  counter when its threads mostly wait (the overlent was 0.327 against a third); and the record counts under 1 MiB as
  nothing when no container is there (the frozen run's over_grant was a removed cgroup's leftovers, against an amount of 0).

The larger loss is rework. Nearly all work in hand at a CPU step is squeezed and then killed, because at 85% load batch
gets about 0.2 core of the 1.2 that are idle.

## A rush that gave up too soon

A victim that had begun to exit was rushed for as long as it freed something each second. On Linux 6.1 under QEMU, 2 of 23 such victims
still took 24 s to give back 829 MiB. The likely cause is that batch, once raised, must first sit out the slice that it ran at idle
weight, which can take over a second, and by then the rush had ended. It now lasts 5 s without progress. Of 36 victims none took over
2.3 s, and six took 2 s or more: that wait itself remains.
