# A dearer step starved the bench's agents

**Found by** a rerun of `sublet bench scenarios/rush.yaml`, whose 20,000 simulated agents nearly fill 32 cores. After 50 s they had killed 66,259 containers, where 0.4.0 killed 4,496.

**Cause.** Not the decisions: a replay of 200 of those nodes gave the same report, byte for byte, before and after. But since a kill's price had come to count processes and mappings,
each race worked those sums out again for every container, twice at each play, and sorted runners that had grown by half. The agent's step cost over a third more. An agent that is
late takes its machine to be unwatched, so the likely rest is that the bench's agents fell behind, closed their grants and killed.

**Fix.** Overhead is priced where a container is read. A runner's part in the field is worked out as it enters, and the sort moves only a time and a place.

| Core-seconds to replay a rush of 70 s on 60 nodes, on a busy machine | Three runs |
| --- | --- |
| 0.4.0 | 3.1, 3.3, 3.3 |
| Before | 4.2, 4.8, 5.3 |
| After | 2.9, 3.4, 3.9 |

**Test.** None fails without the fix, since it changes only time. `BenchmarkRace` in `internal/node/reclaim` measures it.

**In real time**, on a machine of 32 cores that ran nothing else, the two versions took turns. The new one also has the later fixes that lend less.

| After 50 s | 0.4.0 | Now |
| --- | --- | --- |
| Killed | 6,767, 8,775, 8,970 | 8,128, 13,550, 11,232 |
| Batch's cores, in thousands | 241, 223, 249 | 221, 210, 214 |

So most of the regression is gone, but not all. On a machine whose host was busy, two runs killed 31,102 and 46,931, and one of 0.4.0 killed 108,503.
