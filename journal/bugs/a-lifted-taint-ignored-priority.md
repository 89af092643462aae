# A lifted taint ignored priority

**Found by** the independent test of the virtual Node's fixes.

**How it showed.** 4 pods of priority 1000 and 40 of 0 waited behind a taint. When it was lifted, the low ones got all of the room.

**Cause.** A barred pod was out of line, and came back only at its own next retry, up to 10 s later.

**Fix.** When an operator's taint goes, every pod that lacks a spec gets precedence and is tried at once, under the lock that placement takes.

**Cost.** As after a takeover, lesser pods start only once all higher ones are built or have had three tries.

**Test.** `TestALiftedTaintGivesTheWaitingPodsPrecedence`.
