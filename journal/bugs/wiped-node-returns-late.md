# A wiped node lends again later than the search allows

**Found by** `sublet search`, in 2 of 7,000 seeds: 881666 and 901608. **Open.** It costs only time.

**Cause.** An agent with an empty disk can't be told from a clone, so it gets its name only once the ledger has not heard from the earlier one for about 40 s. The search allows 45 s after the last fault.
In one seed the ledger's disk stalls for 9 s just as the fault ends, and the grant comes 2.3 s too late. In the other, the agent's messages are 11 s late.

**Not done.** A shorter wait would let a clone take the name of a node that is only cut off. A longer calm would make the search kinder.

**Test.** `TestAWipedNodeLendsAgainSoonAfterTheLastFault`, which is expected to fail on the second seed. The first passes since [a hello no longer puts the wait off](a-node-that-only-said-hello-was-never-lost.md).
