# A restore kept a step of a failed job

**Found by** the independent test of the core, with a script and in a random load.

**How it showed.** The queue was backed up while one task of a job had failed and another ran. A retry succeeded, and so did the next step. After a restore the job
showed as failed and the step as succeeded. Another retry wrote the step's inputs anew, and the step did not run again.

**Cause.** A step's end was held only while the earlier job was open. Once that closed, the end counted, whatever the outcome. With no output to read, it was never held at all.

**Fix.** A container is also early if its job needs one that has ended without success, whether or not the verdict has reached it. Its end counts as a kill, even an exit
with 0 that beats the stop, and the step is cancelled with the others. Its stop now has the scheduler's own reason: a second restore took it for a `task cancel`.

Passing the verdict on first was passed over. Verdicts go a slice at a time, and a container that is being stopped can still succeed.

**Cost.** The step runs again after the retry.

**Tests.** `TestARestoreKeepsNoStepOfAJobThatItShowsAsFailed`, `TestASecondRestoreDoesNotCancelAStepThatWentWithAFailure`.
