# Lent priority made the kernel refuse a move between cgroups

**How it showed.** One of 1,853 starts in `TestTheManual` ended as `node_fault`, with `echo: I/O error` from its waiter. That is all that `dash` says of any failed write.

**A wrong guess.** The test restarts agents, so we first looked for a new agent that removes a half-made group. But no agent had restarted yet.

**Cause.** With `CONFIG_RT_GROUP_SCHED`, the kernel refuses to move a real-time thread into a `cpu` group that has no real-time budget, and it goes by the lent priority.
The hooks know batch by its `cpuacct` group. Where the two hierarchies are apart, a waiter is in batch's `cpuacct` group, and so can be lifted, before it joins the `cpu` group.
The same refusal can meet any move of a running process, such as that of a victim out of its throttled group.

Each row is on 2 cores of Linux 7.3, with ushers that made 300 to 600 moves a second.

| Moves between two `cpu` groups | Refused with no lifts | With lifts | After the fix |
| --- | --- | --- | --- |
| Of a process with three busy threads, by another | 0 of 100,000 | 1,373 of 100,000 | 0 of 100,000 |
| Of a shell, by itself | 0 of 960,000 | 18 of 1,200,000 | 0 of 960,000 |

Our first try had only 18,000 of a shell's own moves, and none failed. The lift usually ends before the pushed thread has run.

| Option | Why not, or why |
| --- | --- |
| Join `cpuacct` last | The waiter would then take the lock on all cgroups at idle priority. It does nothing for victims |
| Know batch by its `cpu` group | It does nothing for victims either, and services at real-time priority leave theirs |
| Give the groups a real-time budget | Budgets of siblings add up, and would be taken from the node's own real-time work |
| **Try a refused move again until any loan has ended** | `runc` does the same for another cause of `EINVAL`. It covers every move that Sublet makes |

**What is left.** Another program that moves a service's running threads between `cpu` groups on such a kernel can be refused too, and Sublet can't repeat that for it.
