# A group that is cancelled just after an upgrade runs again at a restore

**Found by** the independent test of [the fix that keeps a stop's reason](a-restored-queue-guessed-at-stops.md). It is open, as `restore-loses-an-old-cancel`.

**How it showed.** Every program was upgraded from 0.4.0, and the queue backed up. A group was cancelled 2 s later, and a restore ran it again. After 7 s the cancel held.

**Cause.** The ledger takes up format 5 once its leader has heard from no older broker for 6 s. Until then it drops a stop's reason, and a group
reads a stop with none as a restart, as in 0.4.0. The guess that the earlier fix removed got this case right.

**Weighed, and not built.**

- Holding such a stop until format 5. A cancel would then stop nothing for as long as one member is old.
- Holding it only while the upgrade seems near. A broker's batch also has its tick, and 5 s without one fence it.
- Keeping the reason in older formats. Old and new members would then have different ledgers after the same entries.
- Bringing the guess back for stops with no reason. It also cancelled groups that the scheduler had only restarted.

**Left to try.** Refuse only the stop while the upgrade is near, so that the scheduler sends it again. That needs a new answer from the ledger.

**Test.** `TestARestoredQueueKeepsAGroupsCancelFromBeforeTheUpgrade` is expected to fail.
