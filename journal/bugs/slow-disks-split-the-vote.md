# Slow disks split the vote again and again

**Found by** CI, where `TestMembersWhoseDisksAreAllSlowStillElect` failed.

**How it showed.** With 300 ms for each sync on all three members, the test ran for 5 to 29 s after the leader's death, and 2 runs of 100 had no leader in 30 s. Half took over 9 s.

**Cause.** A candidate makes three writes, 1.8 s here, before it asks for votes. The other member's timer runs out meanwhile, and it asks for a pre-vote. The library answers once the writes are done,
and says yes although its vote in that term is spent. Both then stand, and each round costs 5 to 9 s.

**Fix.** A member refuses a pre-vote that arrives while it saves a term or a vote. 200 runs of the unchanged test then took 5 to 9 s, and 162 of them under 6.

I first meant to refuse every pre-vote for a term that the member has reached, as etcd does. The library takes a refuser's term only if it is higher than the one asked for, so a member
with the better log and the lower term would never stand again.

**Tests.** `TestAMemberThatIsSavingItsVoteInvitesNoRival`.
