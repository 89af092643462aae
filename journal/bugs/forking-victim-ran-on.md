# A victim with thousands of busy processes ran on at the highest weight

**Found by** the independent test of the node.

**How it showed.** Beside a task that forked without end, a service had its memory late in four runs of six, once by over 20 s.

**Cause.** A kill moves the victim's processes to the group in which they die, and then signals only the first, which passes the signal on. That one had to wait its turn among 4,095 others, which meanwhile spun at the highest weight.
A trace of the groups, ten times a second, showed all of them moved within one look, and none yet gone. The first guess, that the moves were slow, was wrong there. Their teardown was [not counted](shared-mappings-were-slow-to-free.md) either.

**Fix.** The other processes get SIGSTOP before they are moved. SIGKILL was dropped: they would begin to exit inside batch, from where they can't be moved.

**Cost.** One more signal for each process of a victim.

**Test.** `TestNoProcessOfAVictimRunsOnAtTheVictimsWeight`. Without the fix, its processes found themselves among the victims 89 to 253 times.

## The stop could reach nobody

**Found by** a repeat of that test, in which the service was over 20 s late in three runs of four. Its process joined the service's cgroup just then.

**Wrong guess.** We thought that the join waited for the kernel's lock on forks. On Linux 7.3, with cgroup v1 and a busy virtual machine, it did not. In over 20 runs of 0.5.0 a new process joined all
its cgroups within 35 ms, and none was 1 s late. Those varied the moment of the surge, who held the heap, and whether the service spun first. A probe that joined 20 times a second, through the kill too, never took 0.1 s.

**Cause.** The stop held a pidfd open for every process, and only then listed the group again, to rule out reused PIDs. With more processes than open files were allowed, that listing failed, and nobody was stopped.
All were moved anyway, so the first bug was back. With the agent limited to 2,048 open files, 4,096 processes spun at the highest weight for over 8 s, and the service was 9.2 s late.
Three runs with a limit of 4,096 were in time. The listing needs only one free number, which any other goroutine may give back. We don't know the limit in the runs that found this, so their cause is inferred.
The units allow 65,536 files, which sixteen such victims would use up. A process that was forked after the listing also escaped the stop, and was moved.

**Fix.** A process is moved only if the stop reached it. The stop takes 256 handles at a time, and goes round again for new processes. Whatever it misses dies inside batch, as a process that has begun to exit does.

Setting `pids.max` to 0 would also end the forks, but a shell would see one fail and take its next step.

**Cost.** One more listing of a victim's group, and another for each 256 processes.

**Not tried.** Before Linux 6.18 a quota can stop a forking process while it holds the lock that a join needs. We ran no such kernel beside this task.

**Tests.** `TestASignalReachesMoreProcessesThanFilesMayBeOpen`, `TestAHaltReachesWhatWasForkedMeanwhile`, `TestAProcessThatWasNotStoppedDoesNotGetTheVictimsWeight`.
