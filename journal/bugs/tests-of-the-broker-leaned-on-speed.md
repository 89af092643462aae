# Tests of the broker leaned on the machine's speed

**Found by** running them on overloaded cores (the first two and the last), and by reading.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestAPageIsFullWhenOneBrokerHasMoreThanItsShare` | While 305 nodes were being made, one was sent to the broker that has room for two. One of that broker's own two was then refused for good | Those two link first |
| `TestViewersCannotCrowdOutTheScheduler` | Calls in turn came no faster than the 200 a second that are allowed | They are made at once |
| `TestALedgerPutBackFromASnapshotIsNoticed` | It waited 40 s for a hold of 36 s | It still has 40 s, but counts them in steps of 0.25 s that each wait for a commit. So a stall of the machine or its disk takes at most one of them |
| `TestAnAgentLeavesABrokerThatHasLostTheLedgerOnAnothersWord` | It gave a handshake 1 s | It waits until the broker has the spare, and the ledger has heard both brokers. With the first wait alone it failed 14 of 21 runs on starved cores |
| Those that do bulk work | They ran beside the rest, in one process. Brokers then missed their 800 ms for a peer, or 850 ms for the ledger | They run alone. `TestFollowEndsGivesABacklogOnceAndInOrder` also repeats a stop that was `unavailable`, as a scheduler must |

What they assert is unchanged.
