# The baselines, and tuning Koordinator

All figures are simulated, from `replay`. The rules are our rendering of each system's, on Sublet's agent and scheduler.

## The problem

Koordinator's defaults suit fleets that idle far more than ours, so beating them proves little. A fair rival is Koordinator
with the best thresholds that keep the guards.

## First guess, which was wrong: some thresholds keep every guard

`sublet compare FILE --sweep` climbs to the best thresholds under two standards: every guard, and the *service guards* (all but
those on violations and on `restore`'s p99). Thresholds are cpu / memory / suppress / evict / starved, with a quota.

| Scenario | Trials | Best with every guard | Best with the service guards | Best with none |
| --- | --- | --- | --- | --- |
| `rush`, 200 nodes | 89 | 0.129 (52/57/95/95/72) | 0.170 | 0.402 |
| `hover`, 20 nodes | 118 | 0.000: it lends nothing | 0.069 | 0.407 |
| `day`, 10 nodes | 34, stopped early | none found | 0.320 | 0.505 |
| `traces`, 12 nodes | 34, stopped early | none found | 0.320 | 0.637 |

The one success did not last. On 2,000 nodes and another seed, `rush`'s 52/57/95 broke `restore`'s p99, and so did 50/57/95,
which also starved the largest tasks. The cause is not a threshold. The cap follows the last second's mean, so when batch hurts
a service at all, it does so for most of a second (p50 900 ms, p99 1.5 s in `rush`), against a guard of 250 ms. And the advertised
figure is a five-minute mean, which stays above what a surging node has: `over_grant` and `overlent`.

So there were two choices for `koordinator-tuned`: thresholds that keep every guard by lending next to nothing, or the best within
the service guards. We store the second. It is the stronger rival, and each table shows which guards it breaks.

## Second wrong guess: a small fleet is enough to tune on

With five nodes to a service, one spike on one node is most of the 1% that the worst minute allows. That held the sweep back, so
we tried thresholds near its results on larger fleets (seed 2, evict 95). The stored ones are in bold.

| Scenario | cpu / memory / suppress / starved | Harvest | Worst minute | `slowdown` p99 |
| --- | --- | --- | --- | --- |
| `rush`, 2,000 nodes | **55 / 65 / 95 / 72** | **0.169** | 0.0096 | 1.56 |
| | 57 / 65 / 92 / 72 | 0.185 | 0.0101 | 2.9 |
| | 58 / 70 / 92 / 60 | 0.199 | 0.0116 | 3.65 |
| `day`, 40 nodes | 75 / 80 / 80 / 76 | 0.332 | 0.0083 | 1.1 |
| | 80 / 80 / 84 / 76 | 0.424 | 0.0111 | 1.12 |
| | **85 / 80 / 87 / 76** | **0.516** | 0.0097 | 1.16 |
| | 88 / 85 / 89 / 72 | 0.573 | 0.17 | 1.2 |
| `hover`, 200 nodes | 60 / 72 / 80 / 72 | 0.079 | 0.0050 | 1.76 |
| | **62 / 88 / 86 / 64** | **0.106** | 0.0077 | 1.68 |
| | 63 / 88 / 76 / 55 | 0.111 | 0.0073 | 51 |
| | 65 / 88 / 72 / 72 | 0.126 | over | over |
| `traces`, 40 nodes | 70 / 85 / 86 / 72 | 0.524 | 0.0067 | 2.8 |
| | **75 / 85 / 88 / 55** | **0.581** | 0.0100 | 2.3 |
| | 80 / 85 / 88 / 72 | 0.625 | 0.0100 | 35.5 |

`day`'s choice is generous: a more cautious neighbour was over the limit, so it passed by luck of the seed. A quota beat whole cores,
whose floor of two takes CPU that the services need (`rush`, 200 nodes: 0.180, but over both services' p99).

## On a seed that was not tuned on

`sublet compare FILE --scale F --seed 3`, at 5b5e4a3. Each cell is the harvest. Every one but `static`'s breaks a guard.

| Scenario | `static` | `koordinator` | `koordinator-tuned` | `katalyst` |
| --- | --- | --- | --- | --- |
| `rush`, 1,000 nodes | 0 | 0.145 | 0.175 | 0.419 |
| `day`, 10 nodes | 0 | 0.137 | 0.555 | 0.397 |
| `hover`, 52 nodes | 0 | 0.049 | 0.112 | 0.332 |
| `traces`, 20 nodes | 0 | 0.341 | 0.590 | 0.619 |

`koordinator-tuned` kept every service's p99 and `slo_miss`, but was over in the worst minute on the three small fleets. `katalyst`
never gives up its last four cores, and broke a service's p99 in all four. `static` has half a core to lend, and no task is that small.

Just before ushers, `sublet compare scenarios/rush.yaml --scale 0.003 --seed 8123` gave Sublet 0.63, plain `cpu.idle` 0.70, `koordinator` 0.10, `koordinator-tuned` 0.11 and `katalyst` 0.28. Only Sublet broke no promise.
