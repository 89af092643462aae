# A removed leader took the news along

**Found by** the independent test of the core.

**How it showed.** A member crashed just after the leader was removed. At its start it waited for the removed one, and the ledger had no leader until `remove --gone`.

**Cause.** A leader that removes itself steps down at the commit, so nobody else knew of the commit.

**Fix.** It hands the lead over, and the next leader removes it. Having it linger instead would not have helped once its machine is switched off.

**Test.** `TestAMemberCanRestartAsSoonAsTheLeaderIsRemoved`.
