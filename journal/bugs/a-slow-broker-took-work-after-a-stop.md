# A slow broker took work after a stop had returned

**Found by** the listing of known bugs. The manual admitted it.

**Cause.** Only brokers refused work on a closed node, and each hears of a closure with its next tick. `cordon`, `drain` and `stop` waited 0.8 s for that.

**Fix.** In format 5 the ledger refuses the intent, as `grant_closed`. Every start passes there, in order with the closure. A start that was committed before the closure may still reach its node.

I passed over waiting until each broker has heard or is fenced: one that ticks and hears nothing is never fenced, and the stop switch must not wait for it.

**Cost.** Four binary searches for each intent, while anything is closed.

**Tests.** `TestABrokerThatHasYetToHearOfAClosureTakesNoWork`. `TestNoWorkStartsOnANodeOnceItsCordonHasReturned` no longer excuses a slow broker.
