# CI in four rows

**Problem.** `.ci/run` took 39 to 42 minutes on 32 cores. Each emulated guest ran its packages one after another, for 2,030 to 2,325 s, and the steps
that stayed with the script took 2,140 s on 16 cores that were mostly idle.

| Tried | Result |
| --- | --- |
| Two guests for each version of cgroups: one for `linux`, and one for the rest | Kept. They take 1,040 and about 810 s on cgroup v2, and 1,060 and 970 s on v1 |
| The simulations, lint and the benchmarks after the guests, on their cores | Kept. They make no cgroup, so they need not wait for real agents |
| Raw system calls in the loads that look up or write many files | Kept. A test that looks up 80,000 names takes 16 to 22 s, for 54 to 108 |
| `tsc=reliable`, as the other guests have. They read an emulated HPET | Kept, though it did nothing for that test |
| No randomised addresses, and no hardened copies | Within the noise |
| A millisecond of timer slack | Nothing: a container's launcher resets it |
| No high-resolution timers | Not tried. Quotas and ushers would then be tested on a clock that no node has |

The row with the real agents is now the longest, at 1,729 s on 8 cores. The simulations take 456 s on as many.

The loads were slow because of Go's scheduler. Its monitor wakes every 20 µs for as long as it finds threads in system calls that have lasted that long, and under emulation all do.
The guest took 183,000 timer interrupts for those 80,000 look-ups. Three of these loads had needed half of the time that a test waits.

**A test that failed by luck.** `TestConnectionsAndLookUpsOutliveTheirAgent` learned of a look-up from a datagram whose sender gave that look-up a second, and went on in silence if it ran out.
With no agent, the keeper leaves batch 10 ms of CPU a second, and an emulated look-up needs about that: three took 0.8, 1.1 and 1.2 s, and one of them was given up.
The sender now has the resolver's own limits, and fails if those run out.
