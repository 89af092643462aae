# The first member, put back to when it was alone, forked the ledger

**Found by** the independent test of the core.

**How it showed.** A ledger grew from one member to three, and the first machine was put back with its old disk and settings. It led alone, and then followed with a state of its own.
Whenever it led after that, 61 of 62 cordons were gone.

**Cause.** Its gate had nobody to ask, and it took no note of callers. The library then replaced entries that had been applied.

**Fix.** A greeting says whether its sender has a seat. A lone member listens for 1 s before it starts, and asks any such caller. One that is called later saves the caller's address and stops before
it takes an entry. At its next start it asks, and [sets its history aside](a-disk-from-before-a-restore-erased-the-others.md).

**What is left.** While it is also cut off from the others, it acknowledges writes that are then lost. No fix is possible: its disk, its settings and all that it hears are those of a ledger that never grew,
which must serve. The other members' writes are all kept.

**Cost.** A lone member's restart takes 1 s longer.

**Tests.** `TestTheFirstMemberDoesNotLeadOnItsDiskFromWhenItWasAlone` and `TestAFirstMemberThatRanAloneStopsWhenItIsCalledAndThenCatchesUp`.
