# A restore gives a failed task one more try

**Found by** the independent test of the core. It is open, as `restore-reruns-a-failed-task`.

**How it shows.** With one retry, a task fails, is cancelled while it waits, gets `job retry`, and fails twice. After a restore of the queue from before all that, it runs a fourth time.

**Cause.** The ledger has only three failures. So it has of a task that failed twice, got `job retry`, and failed once, which is owed a fourth try. Neither the cancel nor the retry leaves a trace there.

**Why it stays.** Taking the last failure for final would fail that other task early. Telling them apart needs each container's record to carry its count of retries. That was not tried.

**Test.** `TestARestoredQueueGivesNoFurtherTryToATaskThatWasCancelledAndRetried` is expected to fail.
