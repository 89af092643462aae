# An attempt began from nothing when the store's mount went during its wait

**Found by** the independent test of the node and its clients.

**How it showed.** The mount was away for 1 s while an attempt waited for a long save. It ran from step 0, and its mark was hidden.

**Cause.** The store's id was checked before the wait. The empty mount point then read as "no mark, no checkpoint".

**Fix.** The id is checked after each thing that was found missing, and after the mark is written. It costs up to two more reads a start.

**Test.** `TestAMountThatGoesDuringARestoreIsNotTakenForNoCheckpoint` takes the mount away before each call in turn.

**The test of the fix** took the mount from an agent and its broker together. The agent gave the mount point a new id, the broker read it there, and the two
agreed. An agent that has known an id now gives a folder no other: `TestAMountThatFailsForTheBrokerTooIsNoNewStore`.

The next test expired the folder's old files, as the manual advises, and the id with them. Every node closed. So the agent now remembers which folder it found the id
in, and gives that one a new id: `TestAFolderWhoseIDHasExpiredGetsAnother`.

**Still open** (`store-unmounted-at-start`): an agent that starts during such a failure has known none. The cure is to keep the id in the ledger, with a
command for a store that is really new. That was not tried, for lack of time.
