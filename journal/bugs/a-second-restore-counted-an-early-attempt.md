# A second restore counted an early attempt

**Found by** the independent test's random load of restores, run on the fix of [the clean-up](a-restore-ran-a-job-beside-its-clean-up.md): one task in 295.

**How it showed.** A step ran again after a restore. After a second restore from the same backup, it showed the result of its first attempt.

**Cause.** By then the ledger had the ends of the earlier job's repeat too. That job closed, so all of the step's held ends counted as in turn. This was read from the load's record, and then shown on a fake clock, for `--after` as well.

**Fix.** A held end is early if the ledger has a later one of a job that it awaits. For `--after-any` it must also have been repeated, since a `job retry` gives the same order, and repeats no such step.

**My first version** also went by a later container of a task whose output was being read, which is never its result. `TestASecondRestoreDoesNotCancelAStepThatTheFirstStopped` showed that.

**Tests.** `TestASecondRestoreCountsNoAttemptThatTheFirstFoundEarly`. `TestARestoreRepeatsNoCleanUpThatAFinishedRetryFollowed` guards the other side.
