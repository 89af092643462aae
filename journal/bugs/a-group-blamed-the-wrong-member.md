# A group blamed the wrong member

**Found by** the independent test of the core, and that of teams.

**How it showed.** A dead node failed a group for good, and so did a member that outgrew its memory. A member that killed itself ran over a thousand times in a minute.

**Cause.** An error was excused by one time, that of the last kill that had been read. A dead node's comes about 36 s late. The time did not say whose kill it was, and `over_memory` did not set it.

**Fix.** An error that would fail the group is stored as undecided, and the other members are stopped, as a failure would have them anyway. Their ends decide: one kill among them excuses it. A fixed wait was passed over, since no wait is long enough while the ledger is away. A retry that was used in the minute before a kill is given back. Only another member's loss excuses. A member that needs a second excuse restarts the whole group, which forgets the kill.

**Cost.** A group's failure shows only once its other members have ended. A takeover forgets which retries to give back.

**Tests.** `TestAMembersErrorIsExcusedByAKillThatIsHeardOfLater`, `TestAMembersOwnKillDoesNotExcuseItsErrors`, `TestOneKillExcusesOnlyAFewErrorsOfAMemberThatFailsAtOnce`, `TestAMemberThatGetsMoreMemoryExcusesItsPeers`, `TestAKillThatIsHeardOfLaterGivesAPeerItsRetryBack`.

## Two bugs of the fix

The independent test of the fixes found both, each in every run.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| One kill failed a group, if the replacement could not join its peers and gave up before they noticed | Only another member's loss excused an error | A replacement's error beside running peers restarts the whole group. That forgets the kill, so it happens once | `TestAReplacementThatItsPeersDoNotTakeRestartsTheGroupOnce` |
| A takeover cancelled a sound group | A standby kept counting an undecided member that had been cancelled | Whatever removes a task takes it off that count | `TestATakeoverSparesAGroupWhoseUndecidedMemberWasCancelled` |
