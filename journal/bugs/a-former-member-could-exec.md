# A submitter who had left a team could still enter its tasks

**Found by** the independent test of a user's work.

**How it showed.** A member was moved to another team, and lost the first one's secrets. But `exec` in her running task still read a file of mode 0600 that the first team wrote afterwards.

**Cause.** The scheduler asked only whether the caller had submitted the task. An exec runs as the task's team.

**Fix.** Each step of an exec also takes the check that secrets and staged inputs take: the caller must be able to act for that team now. So an exec that is under way is cut off too.

**Cost.** A submitter who was a team by itself, and then joins one, can't enter its earlier tasks. Each step takes the queue's lock once. The task itself runs on, and its submitter still reads its output and writes its input: cancel it to end that.

**Test.** `TestASubmitterWhoHasLeftATeamCannotEnterItsTasks`.
