# Looks at leftover processes starved a service

**Found by** the independent test of the node. Twelve tasks exited and each left an idle JVM with 1,000 threads. The agent then took CPU that a service had requested, and the tasks did not end. Nor did one that left
3,000 sleeping threads, or 200 that woke ten times a second.

**Cause.** Four times a second, the agent read each thread's status twice, at its own high weight. A JVM has timers that fire sooner than 2,000 files are read, and the waiter's own `sleep` was gone before its turn came, so no look ever found all asleep.

**Fix.** All looks share an allowance of 500 files a second (2,000 still took up to 0.18 cores), and threads are read only when the answer matters. Those that have run during a look are read last before the pipes
and first after them. The proof is the same, but a timer need keep still only for a moment.

**Cost.** With many such threads on a node, ends come later: about 8 s for each 1,000.

**Tests.** `TestAProcessWithManyThreadsAndATimerIsSeenAsleep`, `TestLooksAtLeftoversShareOneAllowance`.

**Still open** (`polling-leftover-stays`). Two tests of the fix found that a helper with 300 polling threads is still not ended for minutes: a look needs every restless
thread to keep still while all of them are read twice. Judging by CPU time alone was not tried, since a starved filter uses none either.
`TestAProcessWithManyThreadsThatPollIsSeenAsleep` is expected to fail.
