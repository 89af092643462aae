# A victim with thousands of busy processes ran on at the highest weight

**Found by** the independent test of the node.

**How it showed.** Beside a task that forked without end, a service had its memory late in four runs of six, once by over 20 s.

**Cause.** A kill moves the victim's processes to the group in which they die, and then signals only the first, which passes the signal on. That one had to wait its turn among 4,095 others, which meanwhile spun at the highest weight.
A trace of the groups, ten times a second, showed all of them moved within one look, and none yet gone. The first guess, that the moves were slow, was wrong there. Their teardown was [not counted](shared-mappings-were-slow-to-free.md) either.

**Fix.** The other processes get SIGSTOP before they are moved. SIGKILL was dropped: they would begin to exit inside batch, from where they can't be moved.

**Cost.** One more signal for each process of a victim.

**Test.** `TestNoProcessOfAVictimRunsOnAtTheVictimsWeight`. Without the fix, its processes found themselves among the victims 89 to 253 times.
