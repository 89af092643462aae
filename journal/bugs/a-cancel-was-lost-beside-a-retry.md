# A cancel was lost beside a retry

**Found by** the independent test of the core, with no fault.

**How it showed.** `CancelJob` of a step and `RetryJob` of the job before it came within 4 ms. The cancel returned with the state `waiting`, and the step ran.

**Cause.** The cancel found the step final, and left it to a second part that is for final jobs. That part went by the job as it was read afterwards, by when it had been revived.

**Fix.** The call goes round again until it has met the job open, or finds it final. A task's cancel already allowed for this.

A first test, of 160 cancels beside five retries, never hit the window. This one holds a commit, so that both fall in one change.

**Test.** `TestACancelHoldsThoughItsJobIsRevivedInTheSameChange`.
