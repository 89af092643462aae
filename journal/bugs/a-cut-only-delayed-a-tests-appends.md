# A cut only delayed a test's appends

**Found by** running `raftlog`'s tests on overloaded cores.

**How it showed.** `TestAMemberWhoseOwnSnapshotEndsAfterAnInstallCanLeadAnEmptyOne` twice waited in vain for an install, with all three members up to date. Twice more, its handover took over the library's one second.

**Cause.** From a round trip of 2 ms, which a busy machine has, up to 32 appends overlap. The test's cut held all ten of its writes and delivered them when it healed, so no snapshot was needed. With overlapping forced on, the test failed in each run, and no other test of `raftlog` or `ledger/member` did.

**Fix.** It writes once the others have given the member up, and asks for the handover until it happens. Its checks are unchanged. It then passed 20 of 20 runs with overlapping forced on.

## The test of a rival's vote

`TestAMemberThatIsSavingItsVoteInvitesNoRival` failed once on overloaded cores, and once when one sync in twelve took up to 250 ms.

**A wrong guess** was that it had stalled the label's sync. It failed again when it held only a vote's.

**Cause.** In both, its pre-vote went unanswered for the 10 s of the stall. By reading, an earlier message was waiting for the library, so the pre-vote was judged only after the vote was saved. That costs at most a round of an election.

**Not built.** Refusing every pre-vote for a term whose vote is spent. If the request for that vote were lost, the member with the better log would never learn of the term, and neither could win.

**Fix.** At first the test only asked the transport's rule directly, which hid the fault. [That is now fixed](slow-disks-split-the-vote.md#a-pre-vote-that-had-waited), and the test asks over the wire again as well.
