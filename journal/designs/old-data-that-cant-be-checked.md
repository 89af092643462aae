# Old data that can't be checked

**Problem.** Releases before 0.5.0 stored three things without the fact that a reader needs. 0.5.0 guessed each time, and could be wrong in silence. To refuse the data would break the promise that all of it opens.

**Rule.** Such data opens whole, but nothing runs on a guess. The doubt is shown, and a person settles it.

## A checkpoint with no checksum

A plain tar file has sums of its headers only, and these saves are not compressed. So nothing in one can show a changed byte.

| Option | Why not, or why |
| --- | --- |
| Fail the task as `failed_to_start` | A task with no job has its checkpoint deleted once it is final. The refusal would destroy the data |
| A command that adds the seal to each archive | It would race with the deletion of a finished task's checkpoint, and could bring that back for the next user of the key. Buckets have no conditional writes here |
| **A command that records each sum in an object apart** | Chosen: `sublet convert-store`. It writes nothing that a node writes. Until it has run, an attempt ends as `node_fault`, which is retried and keeps the save |

It never replaces a sum, so a second run can't bless later damage. Damage from before the first run can't be found by anyone, and the manual says so. The sums stay, at 16 bytes for each old save.

## A stop with no reason

After a restore, a group's cancel and its restart look alike in a ledger of 0.4.0. 0.5.0 took it for a restart, unless every member was stopped within 30 s.

| Option | Why not, or why |
| --- | --- |
| Refuse backups from before 0.5.0 | They would no longer open. Nor is it enough: the ledger may be the older part |
| A new state for held tasks | A new stored field and API, for data that only grows rarer |
| **Count it as a cancel, with a detail that says why** | Chosen. Any other task was already read so, and `job retry` is the person's word. The rule of 30 s is gone |

A member that had no container leaves no record. It is cancelled too, unless a peer still runs. That waits until all old ends have counted, or a peer's later success would be lost.
The detail is the stored mark, so the next leader finishes the work, and a replica of 0.5.0 meets no new field.

The cost is that a group which 0.4.0 had only restarted needs a `job retry`, if its queue is restored to just before that.

## A backup with no `origin`

In an emptied folder, a backup of 0.4.0 was bit for bit a folder that was being upgraded. An upgrade now starts from 0.5.0, which makes that file at every start. So a queue without it is a backup, and raises the alert.

**Tests.** `TestAnUnsealedCheckpointIsRestoredOnlyAsItWasWhenItsSumWasRecorded`, those of `oldcancel_test.go`, and `TestABackupFromBeforeOriginsInAnEmptiedFolderRaisesTheAlarm`.
