# After a restore, a retry ran work that was cancelled

**Found by** the independent test of [the fix that keeps a stop's reason](a-restored-queue-guessed-at-stops.md).

**How it showed.** A failed, and the queue was backed up. A was retried, and its steps ran and were cancelled. After a restore, a retry of A ran them again.

**Cause.** Only an unfinished task heeded a cancel in the ledger. The steps were final in the backup, so their ends were dropped.
A task that was already going with its job was not marked as dismissed either.

**Fix.** The Core lists the cancels of tasks that it lacks. The driver reads their rows, and the Core dismisses the task or drops the job's spec.

- A later container of the task withdraws a `task cancel`, since a retry of its own job came between. Nothing withdraws a `job cancel`.
- Retries and revivals wait until the list is empty. So does the cursor, so that a new leader finds the cancels again.
- An abandoned job stopped the stray containers of its final tasks as if a user had cancelled those. That would now dismiss them, so it stops only the attempt.

**Not chosen.** Keeping the list in memory for `Revive` to look at. A restart before the retry would lose it.

**Cost.** One read of the store for each such cancel, and a change for each 4,096 tasks or 64 jobs. An end of an unfinished task takes no more work.

**Tests.** Those of `stops_final_test.go` in `internal/batch/queue`, and `TestARestoredQueueRepeatsTheCancelOfAJobThatItHasAsFinal`.
