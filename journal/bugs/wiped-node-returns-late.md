# A wiped node lends again later than the search allows

**Found by** `sublet search`, in 2 of 7,000 seeds: 881666 and 901608. It cost only time.

**Cause.** An agent with an empty disk can't be told from a clone, so it gets its name only once the ledger has not heard from the earlier one for about 40 s. The search allows 45 s after the last fault.
In one seed the ledger's disk stalls for 9 s just as the fault ends, and the grant comes 2.3 s too late. In the other, the agent's messages are 11 s late.

That was the first reading, and for the second seed it was wrong. There the node got its name at 64 s, as the old lease had just about run out. But its state lacked containers that the ledger had running, so it was
doubted as a possible copy, and that wait began afresh at each hello: 34 s more.

**Fix.** The ledger already knows when a node that has renewed nothing is surely empty. A doubted link now waits only until then. A link that may have renewed still gets the whole wait.

**Not done.** The first wait stays: a shorter one would let a clone take the name of a node that is only cut off.

**Cost.** None. It holds from format 5 of the ledger.

**Test.** `TestAWipedNodeLendsAgainSoonAfterTheLastFault`. Its first seed has passed since [a hello no longer puts the wait off](a-node-that-only-said-hello-was-never-lost.md).
