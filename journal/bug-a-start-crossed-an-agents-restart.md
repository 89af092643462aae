# A start that crossed an agent's restart was reported lost

**Found by** an earlier test of upgrades, and again by the independent test of the ledger: two ids that never ran ended as `node_lost`.

**Cause.** A leaving agent waited a fixed 500 ms for starts on their way, and its successor can't say that one never ran.

**Fix.** It now stays until an `Order` shows that its broker has seen the offer fall, and that the ledger has settled every start. Handing its
incarnation to the successor would need no wait, but a disk that is wiped in between would turn a container that ran into a refusal.

**Cost.** A stop takes up to 5 s longer on a slow link. An agent that crashes, or has no link, still can't answer.

**Test.** `TestALeavingAgentStaysUntilTheLedgerHasSettledEveryStart`, `TestANodeThatOffersNothingIsToldWhenNoStartIsLeftUnsettled`.
