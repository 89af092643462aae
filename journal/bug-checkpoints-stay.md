# The checkpoints of failed and cancelled tasks are never deleted (open)

**Found by:** the design review.

**Cause.** Only a node writes to the store, and it can't tell a last attempt from one that will be retried. A task that is cancelled while it waits has no node at all.
The scheduler knows, but has no access to the store, and brokers may only read it. A fix needs a new call, and the right to delete for whoever serves it.

**Not chosen.** A node could delete at a `stopped` end. But any scheduler may stop a container that it means to run again, and a broker stops strays, so that could lose a checkpoint.

Nothing is lost or wrong, but the store grows until a lifecycle rule expires them. The manual used to say that it needed none for checkpoints.

**Test.** `TestTheCheckpointOfACancelledTaskIsDeleted`, which is expected to fail.
