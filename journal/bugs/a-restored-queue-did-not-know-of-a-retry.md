# A restored queue did not know of a retry

**Found by** the independent test of the operator's tools.

**How it showed.** After a restore, a second `job retry` ran a task beside the container of the first. And a task that had failed, been retried and succeeded came back as failed.

**Cause.** Both rules were older than `job retry`: a final task's container counted as another queue's, and the first failure that was read again was final.

**Fix.** The queue remembers its own containers that no task owns. A revived task adopts its one, and a cancel stops it. At a session's start, the ends from the first failure on wait until all are read, and a failure with a later container is not final.

Stopping such containers at once was passed over: without reading the store, a final task can't be told from one that the backup lacks, whose work is left to finish.

**Cost.** Those ends are held in memory meanwhile. A task that had failed before the backup still shows as failed, as the retry is lost with the rest.

**Tests.** `TestARestoredQueueKnowsTheContainerOfARetryThatItLacks`, `TestARestoredQueueTakesNoFailureForFinalThatARetryFollowed`.
