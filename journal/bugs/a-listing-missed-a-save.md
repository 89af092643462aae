# A restore missed a save that ended during its listing

**Found by** one failure of `TestOneSlowCallDoesNotCostTheNextAttemptItsSave`, on busy cores. 2,000 more runs passed.

**How it showed.** The second attempt began with no checkpoint, though the first had saved one with no error.

**Cause.** A save puts its archive, and then deletes its pending object. The restore took one listing both to see that nothing was pending and to choose the archive. The test's bucket lists a map that others are changing, so that listing
can lack both. Nor does `readdir` promise a name that is added or removed meanwhile. An attempt whose spec names the one before it was safe, since it waits for that one's archive.
That this was the one failure is inferred: a listing that is torn on purpose gives the same result.

**Fix.** The restore lists again once nothing is pending. A save that the first listing missed was complete before the second began.

**Cost.** One more listing at each start of a task with a checkpoint.

**Test.** `TestASaveThatEndsDuringAListingIsNotMissed`.
