# One pool restored and deleted another's checkpoint

**Found by** the independent test of the core.

**How it showed.** A scheduler of `blue` called `DeleteCheckpoints` with a key of `default`'s, whose retry then started from nothing. Two schedulers that both used `task-7` would resume from each other's saves.

**Cause.** A checkpoint's name had no pool, and nor had the call.

**Fix.** Each attempt first writes an object that names its pool. Every listing leaves out other pools' attempts, so each pool has a checkpoint of its own under one key. For a save of 0.4.0 the index of its output
tells the pool. If that has gone too, any pool may resume from it, and only `default` can have it deleted.

| Not taken | Why |
| --- | --- |
| A folder for each pool | In a rolling upgrade, a task that went back to a node of 0.4.0 would start from an old save or none, and say nothing |
| The first pool owns the key, and others are refused | Two first attempts race, and not every store has conditional writes |
| The pool in the archive | A deletion would have to read each, and a running attempt has none yet |

An agent of 0.4.0 deletes a key's whole folder. So a broker sends a key that two pools use in a field which that agent does not know.

**Cost.** One small write at each start with a checkpoint, and a listing at each deletion. A scheduler whose certificate is for several pools must name one in the call.

**Tests.** `TestTwoPoolsThatUseOneKeyHaveACheckpointEach`, `TestACheckpointOfTheFourthReleaseIsThatOfItsOutputsPool`, `TestAPoolsKeyDoesNotNameAnotherPoolsCheckpoint`.
