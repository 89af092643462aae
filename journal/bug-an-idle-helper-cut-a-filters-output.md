# An idle helper cut a filter's output

**Found by** the independent test of the node, with no fault. `exec > >(sed …) 3> >(gzip >log.gz); helper & seq 2000` succeeded with 1,798 lines and an empty `log.gz`.

**Cause.** The helper had inherited the filters' pipes, so they slept with the end of the output in their buffers. [The agent](bug-plain-programs-lost-output.md) took
"all asleep, nothing unread" for proof, and killed all at once.

**Fix.** It first reads which process has which end of each pipe and FIFO, and kills only the writers that read from no other. What they fed sees the end of its input, and has
the 5 s anew. A shell that only waits for a filter is spared with it. In a ring, those go first whose standard input is not from another.

Only the pipes of the first round count, or `while :; do a | b; done &` would never end. Each round counts as 5 s of the minute after which the task fails by name.

**Not chosen.** Killing all that read no pipe would take the shell of `(gzip <fifo >tmp; mv tmp out) &` before its `mv`.

**Limit.** A filter that is fed over a socket, or that itself holds its input open for writing, can't be told from a daemon.

**Cost.** A task that leaves a chain of daemons ends 5 s later for each link.

**Tests.** `filters_test.go` in `internal/node/linux`.

**The test of the fix** found two more forms that succeeded with their output cut. A subshell that waited for its filter, and wrote to a pipe, was killed with
the helper. And where the helper was a ring of pipes, such as Python's `Pool`, a filter that read by name went with it. Now a process is spared while it may be
waiting for another, by a pipe or as the ancestor of a reader, and of rings only one that waits for nothing outside it is touched. Counting every child as
awaited was dropped on paper: a loop around a `sleep` would never have been ended. `TestNoLeftoverIsKilledWhileItMayBeWaitingForAnother`.

**The next test** broke that twice. A helper that had itself started the filter was in one ring with it, and both were killed. And 16 helpers that each fed a child were
16 rings, ended one at a time, until the task failed as `over_disk`. Rings are now made of pipes alone, and all that nothing feeds go together. A parent is spared only for a
descendant that another of those feeds. This is still a judgement from outside, and no proof: nothing tells what a sleeping process meant to write.
