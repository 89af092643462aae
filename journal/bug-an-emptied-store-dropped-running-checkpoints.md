# Tasks that were running when their store was emptied could not save

**Found by** the independent test of the node.

**How it showed.** `rm -rf store/*`, and much later a drain. The agent logged that a later attempt had taken over, and the next attempt began at step 0.

**Cause.** A missing busy mark means that a later attempt has come and gone. The emptying removed the marks too.

**Fix.** When its broker names another store, an agent puts back the missing marks of the containers that are running. While one runs, no later attempt exists.

**Dropped.** Keeping the store's id with the attempt, and saving if it has changed. The next attempt would have had no mark to wait for.

**Test.** `TestARunningContainerCanStillSaveToAStoreThatWasEmptied`.
