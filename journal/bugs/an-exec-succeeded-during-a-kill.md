# An exec exited 0 while its container was being killed

**Found by** a test of the node, once, and then by the independent test of the clients.

**How it showed.** An exec of `rows.py | wc -l` printed 400 for 1,000 and exited 0. The new test shows it in 5 tries of 5.

**Cause.** The kernel killed one process of the exec for the container's memory. The shell's code was passed on with no look at the container.

**Fix.** When an exec ends, the node asks what it asks of a task's own end. After a kill of the container, or of any process in it, the code is 137. A 0 becomes 143 if a notice came while the exec ran.

**Cost.** An exec that finishes rightly just as its container is killed reports 137.

**Tests.** `TestAnExecThatLosesAProcessToAKillForMemoryDoesNotSucceed`.
