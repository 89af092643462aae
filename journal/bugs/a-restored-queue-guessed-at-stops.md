# A restored queue guessed why a container was stopped

**Found by** the independent tests of two earlier fixes, [for groups](a-restore-misjudged-a-groups-members.md) and [for steps](a-second-restore-cancelled-a-step.md).

**How it showed.** A restore cancelled a step or a group that the scheduler had stopped by itself, and ran again a member or a step that a user had cancelled.

**Cause.** Both kinds of stop left the same record. The queue guessed from the other containers, and each guess had two histories that looked alike.

**Fix.** A stop says whether it is for the attempt, the task or the whole job, and the ledger keeps that from format 5 on. The guesses are gone.

- The highest reason stands, since a user may cancel a group that is already being stopped for a restart.
- A cancel counts however the container ends, as when its node dies during the notice.
- Two reasons would not do: after a `job cancel`, a member that had had no container would run alone.
- The peers of a member that failed are stopped only for the attempt, since a restore may run that member again.
- The reason of a refused container is ignored. A task does not count its refusals, so one that came again would undo a retry.

**Not chosen.** Keeping the guesses for stops with no reason. No release has them, and they are wrong both ways. Such a stop is read as 0.4.0 reads it.

**Cost.** A stopped container's record takes one small allocation more. `session.Net.Stop` has another parameter.
A restore still loses a cancel that stopped no container, and a group's cancel from before the upgrade. The ledger has no trace of the first, and has the second as a restart.

**Tests.** Those of `stops_test.go` in `internal/batch/queue`, and `TestOnlyFormat5KeepsAStopsReasonAndARefusalsPart`.
