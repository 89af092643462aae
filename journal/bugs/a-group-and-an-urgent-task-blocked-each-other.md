# A group and an urgent task blocked each other

**Found by** the independent test of the core.

**How it showed.** The pool stood empty for five minutes.

**Cause.** The group kept a part of the quota, or of the pool's total. The task ahead of it did not fit the rest, and nothing may pass such a task.

**Fix.** The group gives up what it keeps, and tries again 5 s later. That alone left the case with a total as it was: there the one node lent no more than the total, and was being kept for the urgent task. So a group also gives up its part of a node that is kept for such a task.

**Cost.** It loses the room that it had gathered. Under the pool's total, another team's task can still hold it up for the minute after which a group goes first.

**Tests.** `TestAGroupKeepsNoPartOfALimitThatATaskAheadOfItWaitsFor`.
