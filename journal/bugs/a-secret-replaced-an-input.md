# A secret replaced an input

**Found by** the independent test of teams, and that of a user's work.

**How it showed.** With `--file conf --secret-file tok:conf` the task read the secret. `-e SUBLET_TASK_INDEX` and a port's variable were replaced, and `--checkpoint 'ck{index}'` saved nothing of `ck0`.

**Cause.** Only a secret's variable was checked against the spec.

**Fix.** A submission is refused if anything that Sublet supplies would take the place of its own, in the spec or in a task's part. `{index}` in a checkpoint is refused, since each task has its own folder already.

**Cost.** Such submissions now fail. A secret's file is still laid over a file inside an input folder, whose entries the scheduler does not read.

**Tests.** `TestWhatSubletWouldReplaceOrLeaveUnfilledIsRefused`.
