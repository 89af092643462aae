# Slow disks split the vote again and again

**Found by** CI, where `TestMembersWhoseDisksAreAllSlowStillElect` failed.

**How it showed.** With 300 ms for each sync on all three members, the test ran for 5 to 29 s after the leader's death, and 2 runs of 100 had no leader in 30 s. Half took over 9 s.

**Cause.** A candidate makes three writes, 1.8 s here, before it asks for votes. The other member's timer runs out meanwhile, and it asks for a pre-vote. The library answers once the writes are done,
and says yes although its vote in that term is spent. Both then stand, and each round costs 5 to 9 s.

**Fix.** A member refuses a pre-vote that arrives while it saves a term or a vote. 200 runs of the unchanged test then took 5 to 9 s, and 162 of them under 6.

I first meant to refuse every pre-vote for a term that the member has reached, as etcd does. The library takes a refuser's term only if it is higher than the one asked for, so a member
with the better log and the lower term would never stand again.

**Tests.** `TestAMemberThatIsSavingItsVoteInvitesNoRival`.

## A pre-vote that had waited

**Found by** that test, which [failed now and then](a-cut-only-delayed-a-tests-appends.md).

**Cause.** The refusal was made as a pre-vote was handed to the library. One that waited behind another message, or came between two of the three writes, got its yes.

**Fix.** The library's answer is judged too. A yes for a term that the member has reached becomes a no for 2 s after it saved a term or a vote, which is the longest that an election lasts. After that the yes stands, so the member with the better log still gets to stand.

**Cost.** A member that missed an election which nobody won may wait 2 s longer to stand.

**Tests.** `TestAPreVoteThatWaitedWhileAVoteWasSavedInvitesNoRival` fails without the fix, and `TestAMemberThatMissedAnElectionMayStandOnceThatIsOver` without the bound.
