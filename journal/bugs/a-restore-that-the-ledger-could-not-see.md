# A restore that the ledger could not see raised no alert

**Found by** the review of the known issues.

**How it showed.** A queue took tasks while no broker answered, and was put back to a backup from before. Nothing said that tasks were lost.

**Cause.** The ledger was the only witness.

**Fix.** The folder has a file that holds its own inode and time of birth, which no copy keeps. A scheduler that leads from a copy raises the alert, unless another leader's change has reached it first.

**Cost.** Moving the folder to another disk raises the alert too. A snapshot of a whole disk still raises none: it is bit for bit a queue that lost power, so only refusing work while no broker answers could cover it. Nor does a backup from before 0.5.0, which lacks the file.

**Tests.** `TestARestoredQueueRaisesTheAlarmThoughNoBrokerKnewOfWhatItLacks`.

**Afterwards** the independent test of the fixes found that a backup which was copied over its folder raised none: the file was written in place, and kept its inode. Each start and each stop now makes a new file. That still misses a copy which was taken since the last start, and is written in place after the scheduler was killed. The time of the last change would catch it, but a `chown` would then raise the alert. Tests: `TestABackupThatIsWrittenOverItsFolderCountsAsACopy`, `TestABackupSinceTheLastStartThatIsWrittenOverItsFolderRaisesTheAlarm`.

**Why a snapshot can't be seen.** Take two histories. In one, the scheduler's machine loses power at some moment. In the other it is snapshotted then, takes a task while no broker answers, and is put back. Disk, clock and ledger are
afterwards the same in both, so any rule raises the alert in both or in neither. Only the submitter knows of the task, and is told `not_found` if it asks.

The same holds of a backup from before 0.5.0 in an emptied folder: it is bit for bit a folder that is being upgraded. A backup that is written in place after a kill differs from a crash only in its files' times of change. Going by those was not tried.
