# A former member kept its tasks' input and output

**Found by** reading, after the independent test of a user's work had shown the same for `exec`.

**How it showed.** A submitter was moved to another team. Her running shell still took her input, ran it as the first team, and gave her the output.

**Cause.** Input and output asked only who owns the task. The check of the team had been added to `exec` alone.

**Fix.** All three now pass through one function, which asks both. Tasks from when a submitter was a team by itself stay its own, or joining a first team would have cost it all of its results.

**Cost.** The queue does not know when a member left, so she also loses the output of tasks that had finished before. An operator can fetch it. A submitter's read takes the queue's lock once.

**Test.** `TestASubmitterWhoHasLeftATeamCannotEnterItsTasks`.
