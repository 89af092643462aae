# A restore ran a job beside its clean-up

**Found by** the independent test of the core, with a script and in a random load.

**How it showed.** After a restore, a job whose output was lost ran again beside its `--after-any` step. No clean-up followed the attempt that counted.

**Cause.** Only a need for success made a container early. That was an earlier fix's way not to repeat a step after a job that had yet to hear that it was cancelled.

**Fix.** Any wait counts, and the question of whether the earlier job runs again is asked more exactly. It stays open while that job may be about to be cancelled, by a
verdict, a repeated `job cancel` or a member's error. If that job itself waits, the answer is that of those before it. Steps are judged in order of id, so one pass decides a whole chain before anything is placed.

Waiting until the earlier job has a container was passed over: the ends would stay unconfirmed for as long as it found no room.

**Cost.** A step that had started before a `job retry` is repeated too, if a restore lacks its start and finds the retry still running.

**Tests.** `TestACleanUpRunsAgainAfterAJobThatARestoreRepeats`. `TestARestoreRepeatsNoCleanUpOfAJobThatDoesNotRunAgain` guards the other side.
