# The checkpoints of failed and cancelled tasks were never deleted

**Found by:** the design review.

**Cause.** Only a node writes to the store, and it can't tell a last attempt from one that will be retried. A task that is cancelled while it waits has no node at all.
The scheduler knows, but has no access to the store, and brokers may only read it. A fix needs a new call, and the right to delete for whoever serves it.

**Not chosen.** A node could delete at a `stopped` end. But any scheduler may stop a container that it means to run again, and a broker stops strays, so that could lose a checkpoint.

**Fix.** The scheduler keeps a row for each final task that had a checkpoint, and calls `DeleteCheckpoints` until a broker finds nothing of it. An agent does the deleting. See [one object for each attempt](../designs/checkpoints-one-object-for-each-attempt.md).

**A late write.** A store may carry out a write after the deletion, which leaves an object. The scheduler now lists the store's keys every 15 minutes, and asks again for those of tasks that it knows to be over.

That leaves `late-write-outlives-checkpoint` open for a write that comes after the task is forgotten, and for other schedulers. Nothing bounds how late a write is, so only a sweep without end could be sure, and that must tell
the object from a live one:

| By | Why not |
| --- | --- |
| The store alone | A lone `.tar` or `.pending` is also what a live task has just after someone has emptied the store |
| A tombstone | It is itself an object that stays for ever |
| Deleting the keys of unknown tasks | A queue that was put back to too old a backup would delete the checkpoints that a newer one could still resume |

**Tests.** `TestAWriteThatFollowsTheDeletionOfItsCheckpointIsDeletedToo`, `TestTheCheckpointOfEachFinalTaskIsDeletedHoweverLongThatTakes`, `TestADeletionWaitsForTheLastSaveAndLeavesNothing`.
