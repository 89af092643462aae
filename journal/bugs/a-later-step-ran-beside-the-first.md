# After a restore, a later step ran beside the first

**Found by** the independent test of the queue's fixes, twice, with no script.

**How it showed.** A job failed, the queue was backed up, and a retry succeeded, so the next step started. After a restore and a second `job retry`, both steps ran at once. The later one could succeed on
files that the first was writing again.

**Cause.** A task adopted any container that it had, and took any end, though its job still waited. That is right when the earlier job's success is about to be read again, and wrong when it is lost.
No retry is needed: a success that the ledger has forgotten does the same.

**Fix.** While a job needs the success of one that has to run again, an end of its containers counts as a kill, and those that run are stopped. The stop waits until that is stored, or a new leader would
take it for a cancellation.

Letting the later step finish first was passed over: it would show as succeeded even if the first then failed.

**Cost.** Those steps run again. A step that is stopped may use its notice beside the first, but its result is thrown away.

**My first version** judged each end as it was read. The independent test of the core broke that twice:

| How it showed | Fix |
| --- | --- |
| An `--after-any` step that had succeeded ran again, since the step before it had not yet heard that it was cancelled | Only a need for success counts. Such a step may run beside a retry anyway |
| With no store, a step with no output succeeded while the first one's was still being read. That was then lost, and the first ran again beside the fourth | The ends wait, unconfirmed, until that output is read or lost |

**Tests.** `TestAStepThatALostRetryStartedRunsAgainAfterTheNextRetry`, `TestStepsRunAgainAfterOneWhoseSuccessARestoreHasLost`, and the other two in `early_test.go`.
