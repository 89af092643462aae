# An election hid a rollback

**Found by** the independent test of the operator's tools.

**How it showed.** All members' disks were put back by 14 s, which undid a `stop --all`. The lead changed 30 s later, and then the witnesses came. Nothing was raised, and a task ran.

**Cause.** The ledger knew only when its present era began, so any stamp from before that passed. A broker also kept only its witnesses' latest stamp, which may be from after the rollback.

**Fix.** While it doubts its disks, a ledger of format 5 keeps each step of its clock from one term to the next. A stamp within a step proves a rollback. A broker shows it a stamp of each era in turn.

**A failed try.** Keeping only each term's start missed a lost term whose random era fell between two of the new ones. Nor may a stamp count as proof for being before its era began: brokers date some back.

**Cost.** Up to 256 steps in the ledger's head, and usually one or two, which each batch is compared with.

**Tests.** `TestAWitnessProvesARollbackAfterLaterElectionsToo` and `TestALaterStampDoesNotHideTheProofOfARollback`.
