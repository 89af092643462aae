# A restore misjudged a group's members

**Found by** the independent test of [an earlier fix](a-group-misread-its-own-stops.md), which caused the first of these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `task cancel` of each member and a restore of the queue, the job's spec and checkpoints were deleted | Stops of all members were taken for `job cancel` | Only the tasks are cancelled |
| A cancelled group ran again if one member had succeeded | That one counted as unfinished while its output was read again | A member that has succeeded needs no container, so it explains no restart |
| One cancelled member ran again | Only stops of all members counted | A peer that ran on shows that there was no restart |
| A takeover soon after a restore of the ledger failed the group | The forgotten container's kill was only in memory | It is stored as the member's end, once the old ends have been read. Any sooner, it could hide a real one |

**Cost.** If a member's output was lost, and the group was stopped because that one found no room, a restore during that wait cancels the others. `job retry` revives them.
That is far rarer than the cancel of a half-finished group, whose ends are the same.

**Left.** A cancelled member runs again if another waits for a container, or all that run have been replaced since the backup. A restart can leave the same ends.
To tell them apart, the ledger would have to keep why a container was stopped. [It now does](a-restored-queue-guessed-at-stops.md).

**Tests.** The last five of `blame_restores_test.go` in `internal/batch/queue`.
