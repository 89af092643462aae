# Patience counted from before a container fell behind

**Found by** earlier work on overcommit, which listed it as a known issue: a container could be killed up to 20 s before it had waited for its patience.

**Cause.** A container waits once a whole minute shows under a third. The wait was dated from that minute's start, though 40 s with no CPU are enough for such a minute.

**Fix.** It is dated from the second since which the container has fallen furthest behind a third, by the counts that each host already keeps. Where they can't tell two seconds apart, it is the earlier, so that no wait passes its patience.

**Cost.** None.

**Test.** `TestPatienceCountsFromWhenAContainerFellBehind`.
