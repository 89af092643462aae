# A secret replaced an input

**Found by** the independent test of teams, and that of a user's work.

**How it showed.** With `--file conf --secret-file tok:conf` the task read the secret. `-e SUBLET_TASK_INDEX` and a port's variable were replaced, and `--checkpoint 'ck{index}'` saved nothing of `ck0`.

**Cause.** Only a secret's variable was checked against the spec.

**Fix.** A submission is refused if anything that Sublet supplies would take the place of its own, in the spec or in a task's part. `{index}` in a checkpoint is refused, since each task has its own folder already.

**Cost.** Such submissions now fail.

**Inside a folder.** A secret's file was still laid over a file of an input folder. The scheduler now reads the entries of a folder that is in the spec. A staged one may have gigabytes, so its node
checks it as it unpacks, and fails the start. A plain file may replace a folder's on purpose, so a label tells the node which are secrets. A field of the file would be dropped by a broker of 0.4.0.
A spec that has all of its 64 labels gets only the first check.

**Tests.** `TestWhatSubletWouldReplaceOrLeaveUnfilledIsRefused`, `TestASecretsFileInThePlaceOfAFileOfAnInputFolderIsRefused`, `TestASecretsFileTakesThePlaceOfNoFileOfAnInputFolder`.
