# Containers on a node that changed pool outlived their lease

Found by the independent test of the core.

**How it showed.** They lived for 58 s in place of 38 s with two outages of the ledger, and for 37 s in place of 19 s once their pool had left the policy.

**Cause.** Each tick dated the last heartbeat afresh, by a clock that stands still in an outage. A removed pool took the lease of the new one.

**Fix.** A broker never dates one heartbeat later than it did before. A removed pool keeps its lease, up to the longest in the policy, since the ledger waits out no more. A broker that starts later knows neither, which is still open.

**Cost.** None.

**Test.** `TestAnOutageOfTheLedgerDoesNotLengthenAGuestsLease`, `TestAPoolThatHasLeftThePolicyKeepsItsLease`.
