# A group that is cancelled just after an upgrade runs again at a restore

**Found by** the independent test of [the fix that keeps a stop's reason](a-restored-queue-guessed-at-stops.md). A part stayed open as `restore-loses-an-old-cancel`, until [0.6.0 took every stop with no reason for a cancel](../designs/old-data-that-cant-be-checked.md).

**How it showed.** Every program was upgraded from 0.4.0, and the queue backed up. A group was cancelled 2 s later, and a restore ran it again. After 7 s the cancel held.

**Cause.** The ledger takes up format 5 once its leader has heard from no older broker for 6 s. Until then it drops a stop's reason, and a group
reads a stop with none as a restart, as in 0.4.0. The guess that the earlier fix removed got this case right.

**Weighed, and not built.**

- Holding such a stop until format 5. A cancel would then stop nothing for as long as one member is old.
- Holding it only while the upgrade seems near. A broker's batch also has its tick, and 5 s without one fence it.
- Keeping the reason in older formats. Old and new members would then have different ledgers after the same entries.
- Bringing the guess back for stops with no reason. It also cancelled groups that the scheduler had only restarted.

**Fix, once every part is upgraded.** A leader that has heard from no older broker for 0.4 s, and knows of no older member, leaves a batch's stops out of its entry if one has a reason.
It answers `Deferred`, and the scheduler sends them again. That ends with the new format, or at the same moment if a member that is down holds that up. With real programs, a cancel 1.5 s after the last restart now outlasts a restore.

**Fix, while a part is of 0.4.0.** A group whose members were all stopped with no reason, within 30 s and with no other end between, was cancelled. Unlike the guess, that is never true of a restart:
a restart is for a member with no container, and a second comes only after another kind of end, or a minute. Steps are left out, since a restore stops the whole of an early one.

**Cost.** Stops wait for up to about 7 s, once. A cancel that is found the second way counts as one of each task, so `job retry` may run it, and all but the last member show a kill.

**What can't be fixed.** A member is lost, and a minute later its peers are stopped. A restart and a `job cancel` at that moment leave the same records under 0.4.0, and the backup has neither. So any rule is wrong for one of them.
A cancel of some members, or of a step, is also still read as a restart. The leader learns within about a second that the last part has been upgraded, and a cancel in that second counts as one from before.

**Tests.** `TestAStopWaitsForItsReasonToBeKeptOnlyWhileTheUpgradeIsNear`, and those of `oldcancel_test.go` in `internal/batch/queue`.
