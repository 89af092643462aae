# Containers on a node that changed pool outlived their lease

Found by the independent test of the core.

**How it showed.** They lived for 58 s in place of 38 s with two outages of the ledger, and for 37 s in place of 19 s once their pool had left the policy.

**Cause.** Each tick dated the last heartbeat afresh, by a clock that stands still in an outage. A removed pool took the lease of the new one.

**Fix.** A broker never dates one heartbeat later than it did before. A removed pool keeps its lease, up to the longest in the policy, since the ledger waits out no more.

**Cost.** None.

**Test.** `TestAnOutageOfTheLedgerDoesNotLengthenAGuestsLease`, `TestAPoolThatHasLeftThePolicyKeepsItsLease`.

## A broker that started later knew neither

**Fix.** From format 5 on, each version of the policy lists the leases of the last 64 pools that have left it. And a deadline names the heartbeat that it follows from, so the agent keeps the earliest that any broker gave for that one.

**Not chosen.** Storing the heartbeat's time of day in the ledger. A clock that is wrong would then kill early.

**Cost.** Two new fields, which 0.4.0 ignores. An outage is still added if no broker had told the agent's present process of the silence. Nothing that runs has then timed that outage against the heartbeat.

**Tests.** `TestABrokerThatRestartedKnowsTheLeaseOfAPoolThatHasLeftThePolicy`, `TestEveryBrokerNamesTheHeartbeatThatAGuestsDeadlineFollowsFrom` and `TestOnlyALaterHeartbeatPutsOffAContainersExpiry`.
