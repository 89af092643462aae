# A cancel from before the upgrade was revived

**Found by** the independent test of the core.

**How it showed.** Under 0.4.0, one task of a waiting step was cancelled. After the upgrade the step before failed and was retried, and that task ran.

**Cause.** 0.4.0 does not mark a task as dismissed. Nor did a restored queue that repeated a cancel from the ledger.

**Fix.** Before a waiting job is abandoned, only a cancel by id can end one of its tasks. So each new leader marks those, before it revives anything.
If the queue still has format 2, it also looks at the jobs that are abandoned already, and marks the tasks that ended before the failed job did. A repeated cancel marks too.

Comparing those times at every revival was passed over. A leader reads the wall clock anew for each change, so a large job's first slice can seem to end before its cause.

**Cost.** A new leader reads the open jobs' rows once more, and at the upgrade all jobs and the tasks of abandoned ones. Each mark is one write. Only retries and cancels wait for that.

**What it can't know.** If 0.4.0 abandoned the step and has since retried the job that failed, without reviving the step, the time is gone. A leader of 0.4.0 still heeds no mark.

**Tests.** `TestAnotherJobsRetryRevivesNoTaskThatAnOlderLeaderCancelled`, `TestAnotherJobsRetryRevivesNoTaskWhoseCancelARestoreRepeated`.

**Afterwards.** A reading of the code found that the look at abandoned jobs was not repeated if the first leader in format 3 died during it. That leader's first change had raised the format, which was the only sign
that the look was owed. A leader now keeps format 2 until its marks are stored, so the format rises that much later. `TestACancelOfTheLastReleaseOutlastsAFirstLeaderThatDiesAtOnce` shows it on a folder that 0.4.0 wrote.
`TestAQueueTakesUpTheNewFormatOnceNoVoterIsOlderAndKeepsIt` now waits for the look first.

That new test failed once in 20 runs, and showed a second way: a retry that came at the very start of a term could go before the look, and erase the time that it needs. A retry now waits for the marks.
