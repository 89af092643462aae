# `ledger replace` left two members

**Found by** the independent test of the operator's tools. With a new name that was already a member's, it removed the old one and said "Added".

**Cause.** Adding a member that is there succeeds, so that a command which broke off can be repeated.

**Fix.** Before it removes anything, it refuses a name that was removed, or that has a seat beside the old one's.

**Cost.** None.

**Test.** `TestLedgerReplacesItsLeaderUnderLoad`.

**The same with a member of another cluster**, a lead of the independent test of the operator's tools. It answered, so the old member was removed, and only then was the new one refused.
`replace` now compares the clusters first. `TestLedgerRemovesNobodyForAMemberOfAnotherCluster` shows it.
