# Batch did not refill in the test of the start hook

**Found by** a run of `TestAPodStartsOnlyOnceBatchHasMadeRoom`, which CI leaves out. After the first reclaim the emulated node lent no CPU, so the second half had no room to make.

**Cause.** Not known. The one later run passed, with the test unchanged. In it too the node offered no CPU, bound by `history`, with 3.2 of 4 cores idle, but only after batch had refilled.
`awaitFull` takes 15 s with no new container for a full machine, so a grant that closes during the refill would fail the test in just that way.

**Fix.** None.
