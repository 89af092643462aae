# Another job's retry revived a cancelled task

**Found by** the independent test of the core, and that of a user's work.

**How it showed.** A task of a waiting step was cancelled. The step before it failed and was retried, and the cancelled task ran.

**Cause.** A task's row did not say why it was cancelled.

**Fix.** `task cancel` marks the row, also if the task had already gone with its job. Only a retry of its own job revives a marked task.

A lead of the test of teams was true too: a job kept 16 keys of retries, so the seventeenth made the first act again. The store now keeps all, as long as the job.

**Cost.** A field and a table. While a scheduler of 0.4.0 still votes it may lead, and it heeds neither.

**Tests.** `TestTheRetryOfAnotherJobRevivesNoTaskThatWasCancelledByItsID`, `TestCancellingATaskThatWentWithItsJobKeepsItFromAnothersRetry`, `TestARetrysKeyActsOnceHoweverManyFollowIt`.
