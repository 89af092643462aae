# A cut only delayed a test's appends

**Found by** running `raftlog`'s tests on overloaded cores.

**How it showed.** `TestAMemberWhoseOwnSnapshotEndsAfterAnInstallCanLeadAnEmptyOne` twice waited in vain for an install, with all three members up to date. Twice more, its handover took over the library's one second.

**Cause.** From a round trip of 2 ms, which a busy machine has, up to 32 appends overlap. The test's cut held all ten of its writes and delivered them when it healed, so no snapshot was needed. With overlapping forced on, the test failed in each run, and no other test of `raftlog` or `ledger/member` did.

**Fix.** It writes once the others have given the member up, and asks for the handover until it happens. Its checks are unchanged. It then passed 20 of 20 runs with overlapping forced on.

**Another test.** `TestAMemberThatIsSavingItsVoteInvitesNoRival` failed once. By reading, it [stalled the wrong sync](a-test-stalled-the-wrong-sync.md) too: that of the label, beside the last write of a vote. It now holds only a vote's sync, and still fails without the refusal that it tests.
