# Two surges close an empty node for ten minutes

**Fixed** since: [peaks that far apart now need a third](../designs/restarts-are-not-surges.md). It was known as `two-surges-close-a-node`.

**Found by** [the audit of lent pods](../designs/auditing-lent-pods.md), with the seed 4103. Eight minutes after a surge of memory, an empty node held back 2.9 GiB and offered 16 MiB, bound by `history`. No pod ran, and the audit gave up.

**Cause.** Since its last start, the agent had been through two surges, 444 s apart. Two peaks make a habit, which lasts [until the next is overdue](two-surges-closed-a-node-for-an-hour.md): 1.4 times the gap, or 622 s. The audit waits 480 s.
So any gap of over 343 s fails it, if the planner sees both surges and the pods are old enough for both to count. The mean age of containers, which sets how far back a peak counts, stands still while nothing runs.

A node does lend between peaks, as far as containers should end in time. But that is a multiple of what the peak leaves, and these left almost nothing.

The planner alone repeats it. It reopens 392 s after the second surge if the gap was 277 s, 626 s after if it was 444 s, and 1,265 s after if it was 15 minutes.

**What it breaks.** None of the four promises: the node lends too little. The manual says that a node holds back for a peak that keeps returning until that is overdue, and it did.
But two peaks are thin evidence of that, and pods of a few seconds would have been safe for most of the wait.

**Tried, and taken out.** To let the mean age fade while nothing runs. The node then reopened after 214 s. But it also forgot a true rhythm before each next peak: ten surges 444 s apart killed 20 long containers, where they had killed 4.

**Not tried.** To lend between peaks only to work that will end before the next. An offer has no way to say that today.

**Test.** `TestAnEmptyNodeLendsMemoryWithinEightMinutesOfASecondSurge`.
