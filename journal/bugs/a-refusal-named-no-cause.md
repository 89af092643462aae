# A refusal named no cause

**Found by** reading the list of known issues.

**How it showed.** The task failed with "the nodes do not allow this image, user or mount", and only an agent's log said which.

**Cause.** A node had one answer for all of them.

**Fix.** The agent puts the part in the high bits of its refusal, which the ledger stores as they are. The API gives it as a field of the record, so schedulers that look for `NOT_ALLOWED` still see that.
A field of the answer alone would not do, since the record can outrun it.

**Cost.** A broker of 0.4.0 passes such a refusal on as an unknown one, so behind it the task is tried again and again. Brokers are upgraded first.

**Tests.** `TestATaskThatEveryNodeRefusesSaysForWhat`, whose node now names a part, `TestAnAgentSaysWhichPartOfASpecItRefuses` and `TestARefusedContainersRecordSaysForWhat`.
