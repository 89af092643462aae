# A restore turned a job's cancel into cancels of its tasks

**Found by** the independent test of [the fix that keeps a stop's reason](a-restored-queue-guessed-at-stops.md).

**How it showed.** A job was cancelled while all of its tasks ran. After a restore its spec was kept, and `job retry` ran it.

**Cause.** A job's cancel is repeated only once its ends have counted, so that an earlier success stands. The last of them had closed the job by then.

**Fix.** The job notes that its cancel was found, and drops its spec in the change that closes it. The cursor stays until the cancel is repeated.

**Not chosen.** Dropping the spec at once. A revival that is under way would then queue tasks whose parts are gone.

**Test.** `TestARestoredQueueCancelsForGoodAJobWhoseTasksAllHadContainers`.
