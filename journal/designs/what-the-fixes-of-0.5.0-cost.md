# What the fixes of 0.5.0 cost on hot paths

0.4.0 and the fixes ran in turn, three times each, on an otherwise idle virtual machine with 32 cores of an AMD EPYC. Nothing was tuned. Each cell has all three runs.

| Benchmark | What the fixes add | 0.4.0 | With them |
| --- | --- | --- | --- |
| `DurableQueue`, thousands of tasks a second | A walk for unknown fields | 56, 100, 95 | 69, 101, 71 |
| The broker's `Renewal`, µs | | 1.37, 0.96, 1.07 | 1.33, 1.01, 0.97 |
| Its `ShrinkToFeed`, µs | One more check in the ledger | 1.73, 1.06, 1.60 | 2.18, 1.29, 1.32 |
| Its `Container`, µs | The same | 5.5, 5.3, 6.4 | 7.0, 5.5, 6.3 |
| `Start/host`, ms | One more folder | 20, 20, 23 | 31, 21, 23 |
| `Start/private`, ms | The same | 33, 28, 34 | 35, 27, 35 |
| The gateway's upload under BBR, Gbit/s | A look at each connection every second | 14.5, 13.4, 13.2 | 14.0, 13.1, 13.6 |
| Its download | The same | 13.3, 16.6, 10.8 | 12.0, 11.7, 11.4 |
| Its round trip, µs | The same | 224, 271, 263 | 223, 245, 249 |
| A new connection, µs | A timer, and a wait for delivery | 1084, 1132, 1190 | 1158, 1393, 1233 |

All ranges overlap, so these runs show no cost. They can't rule one out either: the queue's median is a quarter lower, and a new connection's 9% higher. The kill path and the agent's surveys were not timed.

## Refused lanes, guests and repeats

0.4.0 and 3619eb7f took turns on 32 cores, three times. These are microseconds for each operation.

| Benchmark | 0.4.0 | After |
| --- | --- | --- |
| `placement`: `Shapes/one` | 0.63, 0.70, 0.85 | 0.66, 0.77, 0.84 |
| `Shapes/kinds` | 4.5, 4.6, 4.4 | 4.1, 5.2, 4.8 |
| `Shapes/priorities` | 3.3, 3.5, 3.8 | 3.5, 3.4, 3.6 |
| `Shapes/sizes` | 37, 50, 41 | 34, 37, 44 |
| `broker`: `Renewal` | 1.4, 1.9, 1.8 | 1.2, 1.2, 1.4 |
| `ShrinkToFeed` | 2.2, 2.1, 2.0 | 2.0, 1.9, 1.6 |
| `Container` | 6.7, 5.7, 8.6 | 6.0, 5.5, 6.3 |

All ranges overlap. The gateway's gauge and the executor's new pickling were not timed.

## A queue that notes changes with no witness

074e5655 and cb7992ed took turns on 32 cores, three times.

| Benchmark | Before | After |
| --- | --- | --- |
| `DurableQueue`, thousands of tasks a second | 82, 69, 68 | 58, 58, 60 |
| `SubmitAndCancel100000`, ms | 530, 580, 588 | 572, 633, 645 |
| `reclaim`: `Race`, µs | 1.97, 2.16, 2.16 | 2.02, 2.32, 2.07 |

The queue's median is 15% lower, and the ranges don't overlap. These benchmarks have no broker, and each change then takes two more syncs. The path with brokers was not timed.
