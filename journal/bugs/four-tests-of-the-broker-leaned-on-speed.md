# Four tests of the broker leaned on the machine's speed

**Found by** running them on overloaded cores (the first two), and by reading.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestAPageIsFullWhenOneBrokerHasMoreThanItsShare` | While 305 nodes were being made, one was sent to the broker that has room for two. One of that broker's own two was then refused for good | Those two link first |
| `TestViewersCannotCrowdOutTheScheduler` | Calls in turn came no faster than the 200 a second that are allowed | They are made at once |
| `TestALedgerPutBackFromASnapshotIsNoticed` | It waited 40 s for a hold of 36 s | The lease no longer counts against its patience |
| `TestAnAgentLeavesABrokerThatHasLostTheLedgerOnAnothersWord` | It gave a handshake 1 s | It waits until the broker has the spare |

What they assert is unchanged.
