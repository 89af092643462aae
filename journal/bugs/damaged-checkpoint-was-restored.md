# A damaged checkpoint was restored

**Found by** the independent review of the code, and the independent test of the clients. With one byte changed, a cut between two entries, or an empty object, the task succeeded from a state that it never had. With a cut inside an entry, each attempt ended as its node's fault, for ever.

**Cause.** A checkpoint had no checksum, and package tar takes an end between entries for the archive's.

**Fix.** Every unpack demands the two empty blocks that end an archive, which finds a cut in a save of any release. A new save also has a line with its CRC-32C after those. Anything else there is damage, so zeros in place of a header can't pass for an older save.
Two reads with the same wrong bytes fail the task as `failed_to_start`.

| Not taken | Why |
| --- | --- |
| The sum in the object's name, or its first entry | The folder would be read twice, and 0.4.0 would not know the name |
| The sum in a second object | Two writes that can't be made as one |
| The sum as a last entry | A node of 0.4.0 would give it to the task as a file |
| Starting from nothing | A task may have done something that it must not do twice. Its owner decides |

A lead of the review is fixed too: a save took any error of `Stat` for "an earlier agent has saved it".

**Cost.** A CRC of each save and restore. A changed byte in a file of a save by 0.4.0 or earlier can't be found, and a node of 0.4.0 checks nothing. The code of 0.4.0 was run on a new save, and opens it.

**Tests.** `TestADamagedCheckpointIsNeverRestored`, `TestOneWrongReadDoesNotCondemnACheckpoint`, `TestTheCheckpointsOfLaterReleasesOpen`, `TestAFolderThatCantBeReadIsNotTakenForSaved`.

## A changed byte in an older save

This was the known issue `old-checkpoint-has-no-checksum`, until [0.6.0 held such saves](../designs/old-data-that-cant-be-checked.md). A tar file has sums of its headers only. So a save whose `first` has become `fifst` is, byte for byte, the save of a task that wrote `fifst`, and a folder that is a store
keeps nothing else to compare it with. A reader that refuses the one refuses the other, and so every task that was under way at an upgrade. The task's next save has a checksum.
