# After a restore, a later step ran beside the first

**Found by** the independent test of the queue's fixes, twice, with no script.

**How it showed.** A job failed, the queue was backed up, and a retry succeeded, so the next step started. After a restore and a second `job retry`, both steps ran at once. The later one could succeed on
files that the first was writing again.

**Cause.** A task adopted any container that it had, and took any end, though its job still waited. That is right when the earlier job's success is about to be read again, and wrong when it is lost.
No retry is needed: a success that the ledger has forgotten does the same.

**Fix.** While a job waits for one that has a task yet to start, an end of its containers counts as a kill, and those that run are stopped. The stop waits until that is stored, or a new leader would
take it for a cancellation.

Letting the later step finish first was passed over: it would show as succeeded even if the first then failed.

**Cost.** Those steps run again. A step that is stopped may use its notice beside the first, but its result is thrown away.

**Left.** From the code: with no store, a step that has no output can succeed while the first one's output is still being read. If that is then lost, the first runs again, and the step does not.

**Tests.** `TestAStepThatALostRetryStartedRunsAgainAfterTheNextRetry`, `TestStepsRunAgainAfterOneWhoseSuccessARestoreHasLost`.
