# A restore gives a failed task one more try

**Found by** the independent test of the core.

**How it shows.** With one retry, a task fails, is cancelled while it waits, gets `job retry`, and fails twice. After a restore of the queue from before all that, it runs a fourth time.

**Cause.** The ledger has only three failures. So it has of a task that failed twice, got `job retry`, and failed once, which is owed a fourth try. Neither the cancel nor the retry leaves a trace there.

**Not chosen.** Taking the last failure for final would fail that other task early. [A stop's reason](a-restored-queue-guessed-at-stops.md) does not help, as this cancel stops no container.
A count of retries in each record would grow the ledger, and a new part in the id would make a scheduler of 0.4.0 misread which ends it has counted.

**Fix.** After a `job retry`, a container that begins with all of its task's retries has a zero before the attempt in its id, as in `-03`. A queue that reads its end begins the count again there. 0.4.0 reads the same number as before.
The same bug also cost a task a try, if the restore came sooner.

**Cost.** None. A retry that a scheduler of 0.4.0 ran has no such mark.

**Test.** `TestARestoredQueueCountsTheTriesOfATaskThatWasCancelledAndRetried`.

**Why the mark stays in the id.** A restored queue has only the ledger's records, and those have no spec and no labels. A field there is kept only from the ledger's format 5 on, and only if the broker
that took the request knows it. So beside any broker of 0.4.0 the mark would be lost, where the id reaches every release unchanged. It would also cost each such record an allocation. `docs/formats.md` has the id's form.
