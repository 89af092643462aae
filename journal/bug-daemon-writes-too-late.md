# What a daemon would have written later is lost, and its task succeeds (open)

**Found by** a reading of [the rule for leftovers](bug-an-idle-helper-cut-a-filters-output.md), and shown in a real container.

**How it shows.** `echo first >out; setsid sh -c 'sleep 1000; echo late >>out' >/dev/null 2>&1 &` succeeds, and `out` has one line.

**Cause.** A process that has detached itself, is asleep and has no output open is killed, and the exit stands.

**Why no fix is right.** Until it wakes, it differs in nothing that can be read from `ssh-agent`, and it may sleep for any time.

| Design | Why not |
| --- | --- |
| Wait longer | Any bound loses a longer sleep, and no bound keeps every Gradle build's room for ever |
| Fail a task that leaves a daemon and has named outputs | That is every Gradle build with a result, which 0.2.0 let succeed. A shared folder would still be open to it |
| Kill only those that sleep with no timeout | Gradle's daemon and a JVM always have a timer, and a late writer can wait on a socket |

**Test.** Expected to fail: `TestATaskWhoseDaemonWouldAddToItsOutputDoesNotSucceedWithoutThat`.

## The tests of leftovers had been eased

They had come to wait 10 minutes for a daemon's end, in place of one. They now wait one, or for as long as the node takes to count a minute for another container, which is longer only while it is busy.
The minute of any other leftover is counted exactly by `TestALeftoverThatIsNoDaemonFailsItsTaskAfterAMinute`. The case of one that prints a tick each second had gone with no successor, and is back: it fails its task by name, and costs no deadline.
