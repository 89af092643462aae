# Lucky readings let a hostile planner overlend

**Found by** `sublet search --surges --hostile`. A start took the CPU requests 1% and 5% past 2.5 times the idle cores.

| Seed | Cause |
| --- | --- |
| 52000205 | The bound was one second's mean, less three deviations. Under a steady load, some second is that lucky every hour or two |
| 52000260 | The agent was 1.2 s old. It had twelve readings, and its noise was still the guess for requests of 3 ms, where these took 10 |

**The try.** The bound is also the mean of the last seconds, less five of that mean's deviations. Those allow for how few readings there are, and in an agent's first 20 s for a guess that is too low.
The readings are random, so this makes the fault rare and not impossible.

| In two million steps, it was sure of too many cores | Of one agent | Of new agents |
| --- | --- | --- |
| Before | 28 | 5,833 |
| A fixed margin, with twice the noise at first | 0 | 90 |
| A margin by the number of readings | 0 | 1 |
| With a guess that goes by the machine's size, since a lucky reading also lowers the noise that is expected | 0 | 0 |

Both seeds then passed, and [harvest was as before](keeper-kills-for-one-step-of-growth.md).

**Why it was taken back.** Hostile seed 50000187 then restored late, at 2.3 s, which is worse. The other offers had left more batch on one node. Its agent killed four containers for a held service, and froze before it let that go,
so the hold took 0.8 s. The keeper knew of neither, and its kills for the next service joined that wait. So this seems a further case of [kills after a hold](kills-after-the-keepers-hold.md), which other luck could show without the try too.
The agent would have to hand the start of its slowdown to the keeper. That was not built.

**Rebuilt,** once [that late restore was fixed](kills-after-the-agents-hold.md). The try's code had not been kept. The bound is now also the larger of two means, each less five of its deviations: that of the last seconds, and that of the last second.
The second is what lets a node refill a second after a surge. The noise is taken over all of the machine's cores, and is doubled in a new agent, fading over 5 s.

| Steps in which it was sure of too many cores, with requests of 10 ms on 2 to 256 cores | Of one agent | Of agents that live for 20 s |
| --- | --- | --- |
| Before, in 2 million | 39 | 3,677 |
| Now, in 50 million | 1 | 1 |

That is once in about two months of a node's readings. It breaks the promise only if a start then fills an offer that is at its bound, which Sublet's own planner seldom makes.

**Tests.** `TestLuckyReadingsDoNotPassForIdleCores`, and both seeds in `TestARunOfLuckyReadingsDoesNotLetAHostilePlannerOverlend`.
