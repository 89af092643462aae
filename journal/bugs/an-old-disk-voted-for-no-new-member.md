# An old disk voted for no new member

**Found by** the independent tests of the core and of the operator's tools.

**How it showed.** One member was down, and another restarted on a disk from before a replacement or a growth. The ledger, or the queue, had no leader, and all batch was killed.

**Cause.** The library refuses a vote to a candidate that has none in the voter's own log. Only a leader could bring that log up to date.

**Fix.** Raft itself has no such rule, and removed members are already refused at the greeting. So a candidate with a better log is shown to the library under a name that it knows. The vote is saved under the true one.

**Test.** `TestADiskFromBeforeAReplacementVotesForTheNewMember`.
