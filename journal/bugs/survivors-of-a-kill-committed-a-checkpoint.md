# The survivors of a kill for memory committed a cut checkpoint

**Found by** the independent test of the clients.

**How it showed.** `rows.py | cat >ck/new && mv ck/new ck/rows` passed its memory after 400 rows of 1,000. The attempt ended as `over_memory`, and the next succeeded with 400, in 15 tasks of 20.

**Cause.** On cgroup v1 the kernel kills one process, and the agent kills the rest up to 200 ms later. They take the loss for the end of their input. The end distrusted what they made of it, and the save did not. On v2 the kernel kills the rest itself, but only after it has logged the first kill, so the gap is there too.

**Fix.** Each look at the count of kills notes when a container was last known to be whole. After a kill, the folder is saved only if no entry's change time is later than that. This goes by the cgroup's count and not by the end's reason, so it also holds beside a notice or another kill. An agent that did not see the kill knows no such time, and does not save.

| Not taken | Why |
| --- | --- |
| Never save after such a kill | A task that grows through `--max-memory` would start again each time |
| `oom_kill_disable`, so that the agent kills all at once | System calls then fail with `ENOMEM`, which is another way to a cut file, and a shortage of the whole machine still kills one |
| Save if the victim was the command itself | A child may commit and exit before the waiter looks |

**Cost.** An attempt that wrote to its checkpoint folder within about 0.2 s of such a kill loses its progress, and the next starts from the save before. Agents on v2 now read `/proc/vmstat` five times a second too.

**Tests.** `TestWhatTheSurvivorsOfAKillForMemoryCommitIsNotSaved`, `TestACheckpointFromBeforeAKillForMemoryIsSaved`.
