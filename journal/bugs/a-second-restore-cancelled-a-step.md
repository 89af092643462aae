# A second restore cancelled a step

**Found by** the independent test of [the fix that caused it](a-later-step-ran-beside-the-first.md).

**How it showed.** A restore of the queue made a job run again, and stopped the step after it. A second restore of the same backup left that step `cancelled`.

**Cause.** Only the queue knew that the stop was its own, and the second restore lost that.

**Fix.** A step starts only once those before it have succeeded. So if one of those has had a container since the stop, a restore had repeated it, and the stop counts as a kill.
I did not count every such stop as a kill: one restore would then revive a step that a user had cancelled.

**Cost.** Two such restores revive a step that a user had cancelled after the backup.

**Left.** The step is still cancelled if the earlier job has had no container since the stop, as when it waits for room. `job retry` revives it. [A later fix](a-restored-queue-guessed-at-stops.md) replaced this one.

**Tests.** `TestASecondRestoreDoesNotCancelAStepThatTheFirstStopped` and the two after it, in `internal/batch/queue`.
