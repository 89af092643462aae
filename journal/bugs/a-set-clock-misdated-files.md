# After the clock was set, files passed for newer or older than they were

**Found by** the independent test of the node, in an emulated guest.

**How it showed.** A task wrote its checkpoint, the clock went back two minutes, and the task passed its memory. The checkpoint was not saved. An idle daemon likewise held its task for a minute.
By the code, a jump back just after the kill would have saved a cut checkpoint, and one forward would have ended a daemon that had just written. After a jump back, the newest change time of a task's outputs also hid writes to the others.

**Cause.** Change times are the wall clock's, and were compared with readings from the other side of a jump.

**Fix.** A timer with `TFD_TIMER_CANCEL_ON_SET` tells the agent of each jump. A change time counts as before some moment only if the clock has not been set since that moment. One in the future is then from before an earlier jump.
If no jump was seen, it may be a file server's, and proves nothing. The two looks at a daemon compare each output's time, and not the newest.

| Not taken | Why |
| --- | --- |
| Comparing the wall clock with the monotonic one at each look | It misses a jump that is undone between two looks, and takes a preemption between its two readings for one |
| Listing the folder at each look | That is five walks a second for each container |

**Cost.** One more system call five times a second. A sound checkpoint is still lost if the clock is set between the kill and the save, or went back before the agent began, or if an old change time falls into just those moments.

**Tests.** `TestASetClockNeitherLosesASoundCheckpointNorPassesACutOne`, `TestASetClockNeitherHidesADaemonsWritesNorKeepsAnIdleOne`. The finder's script now passes.
