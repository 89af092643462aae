# A pod's CPU limit was ignored

**Found by** the list of known bugs (KB9). A pod with `limits.cpu` used whatever other batch left.

**Cause.** A container has a weight and no quota, and a spec had no way to ask for more.

| Option | Outcome |
| --- | --- |
| Reject the pod | A LimitRange gives every pod a limit, so whole namespaces could run nothing |
| The limit as the container's quota | cgroup v1 refuses to lower batch's quota below a child's, so a reclaim would fail, and an older keeper would not know to lower the child first |
| **Pause it while it is ahead** | Chosen. It uses the pause that memory and turns use, which is below any quota of batch's. The keeper does it too |

**Cost.** One more read of a counter at each step, for a container with a limit. The limit holds on average: 32 busy threads get 3.2 core-seconds at once, and then wait for as long as
that takes to earn. A runtime can't read the limit from its cgroup.

**Long pauses.** On 64 cores, one step would pause a pod of 100m for a minute. On cgroup v2, which lets a child's quota pass its parent's, such a container now has a quota of ten times its limit, so a pause is a second or a few.
The limit itself as the quota would keep it from catching up after a turn or a squeeze. On v1 each reclaim would first have to lower every child's quota, and pinning it to a few cores would starve it behind a service there.

So on v1 a timer pauses it again within the step, sized by its last burst. What it took in the step in which its threads woke is repaid from a quarter of its limit. On a kernel, with a limit of 30m and about one core to be had,
the steady pause fell from 4.0 s to 1.3 s, and both used 2.4 s in 80 s. 64 threads were tried only in a model, `TestASmallCPULimitPausesManyThreadsOnlyBrieflyOnCgroupV1`, which leaves out the timer itself.
Only one such debt is spread at a time, or the limit would not hold. A second before that is repaid is still one long pause (`long-pause-on-cgroup-v1`).

**A limit under 10m** is held to 10m, which a later independent test reported. A kubelet does the same, since the kernel takes no quota under 1 ms (`MilliCPUToQuota`), so such a pod is not rejected.

**Tests.** `TestACPULimitHoldsAcrossARestartAndLetsBatchBeCutBelowIt`, `TestAContainerWithACPULimitCannotGetFarAheadOfIt` and `TestABusyContainerGetsItsCPULimitHoweverManyThreadsItHas`.
