# A restore that the ledger could not see raised no alert

**Found by** the review of the known issues.

**How it showed.** A queue took tasks while no broker answered, and was put back to a backup from before. Nothing said that tasks were lost.

**Cause.** The ledger was the only witness.

**Fix.** The folder has a file that holds its own inode and time of birth, which no copy keeps. A scheduler that leads from a copy raises the alert, unless another leader's change has reached it first.

**Cost.** Moving the folder to another disk raises the alert too. A snapshot of a whole disk still raises none: it is bit for bit a queue that lost power, so only refusing work while no broker answers could cover it. Nor does a backup from before 0.5.0, which lacks the file.

**Tests.** `TestARestoredQueueRaisesTheAlarmThoughNoBrokerKnewOfWhatItLacks`.

**Afterwards** the independent test of the fixes found that a backup which was copied over its folder raised none: the file was written in place, and kept its inode. Each start and each stop now makes a new file. That still missed a copy which was taken since the last start, and is written in place after the scheduler was killed. The time of the last change would catch it, but a `chown` would then raise the alert. Tests: `TestABackupThatIsWrittenOverItsFolderCountsAsACopy`, `TestABackupSinceTheLastStartThatIsWrittenOverItsFolderRaisesTheAlarm`.

**Why a snapshot can't be seen.** Take two histories. In one, the scheduler's machine loses power at some moment. In the other it is snapshotted then, takes a task while no broker answers, and is put back. Disk, clock and ledger are
afterwards the same in both, so any rule raises the alert in both or in neither. Only the submitter knows of the task, and is told `not_found` if it asks.

The same holds of a backup from before 0.5.0 in an emptied folder: it is bit for bit a folder that is being upgraded.

**Backups that are written in place** are now seen, with no time of change. That time was weighed again, and is wrong both ways: a kubelet's `fsGroup` changes it at a mount, and `rsync` skips a file that looks the same.

- A leader marks each change that it makes while no broker answers, and each replica then makes a new `origin`. So a backup from before has another identity, also after a kill. It costs two more syncs for each such change.
- `origin` also holds the number of a committed change. A backup from before 0.5.0 lacks the file and so leaves it there, and a leader that has not come as far raises the alert.

The first was also shown with real programs and SIGKILL. A leader takes a few seconds to see that no broker answers, and then marks a change at once. A kill within those seconds still leaves a backup from just before unseen.
So does a tool that deletes `origin` for a backup from before 0.5.0, which is the emptied folder again.

Tests: `TestABackupThatIsWrittenOverTheFolderOfAKilledSchedulerRaisesTheAlarm`, `TestABackupOfTheLastReleaseThatIsWrittenOverItsFolderRaisesTheAlarm`.

**A secret's change** was at first not marked, so a backup that lacked only that raised no alert. The independent test of the queue's fixes found it. It now counts as a task's does. Test: `TestABackupThatLacksOnlyASecretsChangeRaisesTheAlarm`.
