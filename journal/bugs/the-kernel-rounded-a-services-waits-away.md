# The kernel rounded a service's waits for its disk away

**How it showed.** The test of batch's limit on IO gave up waiting for that limit, in a full run. It had passed all day, and then failed in six runs of six on an idle machine, whose disk had become quick.

**Cause.** Each read of any of a group's pressure files gathers all of them. The kernel weighs each CPU's share by the time that the group was active there since the last read, in whole ticks. Under one tick, the weight is zero and the wait is dropped.
The test's rig stepped every 25 ms, where an agent steps every 100 ms. A program that synced 64 KiB every 5 ms, on a kernel of 250 Hz, showed these waits.

| Its pressure is read every | Waits, in ms a second |
| --- | --- |
| 2 s | 38 |
| 100 ms | 37 |
| 25 ms | 0 |

**Choice.** That test's rig now steps at an agent's pace. Its service, limits and checks are the same. A busier service would have passed too, but would have asked less of the agent.

**A second reader found that the product has the same weakness.** An agent also steps at each container's end, and the rounding is for each CPU. So a lightly active service can be missed until batch makes it wait for longer.
Reading the pressure at most once a step would end most of that, but the planner's meter would then get stale readings. That was not tried, and it is in the known issues.

**Left.** Four copies of the test at once fail later, at either pace: a syncing victim takes 28 s to die. The limit on the real disk was still in force, a scratch disk's queue was frozen, and no loop device had a limit yet.
So the agent was probably inside the first limit on a loop device, which drains its queue through the throttled disk beneath. Leaving loop devices out would end that, but on cgroup v1 their limit may be the only one on a backing file that is buffered. It is in the known issues.
