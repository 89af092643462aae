# Running the ushers on a node

## The problem

The ushers need a process with BPF and real-time priority, must know the node's cgroups and CPUs, and must leave nothing behind. While they work, the node drops its margin,
so whoever decides must know at once when they don't.

## Options

Only the chosen ones were built. The others were ruled out on paper.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which program | A new one; a mode of the agent; a mode of the keeper | The keeper. A new program would have to be packaged and found, and the agent's takes 16 ms to initialize and links Kubernetes. The keeper's file grew from 7.4 to 9.7 MB |
| Does the process outlive the agent | Yes, as the keeper does; no | No. Without an agent the keeper holds batch to the least CPU, so nothing needs them. `PDEATHSIG` then covers upgrades, removal and crashes, also for ushers that are stopped, with no lock and no adoption |
| Does it rest while there is no batch | Yes; no | No. The offer in a rush depends on them, so a node that had emptied would stay closed |
| Real-time priority under `CONFIG_RT_GROUP_SCHED` | Hand a budget down to the agent's cgroup; join the nearest ancestor that has one | The ancestor, in the `cpu` hierarchy alone. Budgets of siblings add up to one core's time, so taking one would take it from the operator's own programs |
| When cgroups are named | On a timer; within each search for services | Within the search, before its result is published, so a service is on the board before a sample has it. The keeper's searches do the same |

Ushers for two CPUs held 16 MB resident, of which 8.6 MB was their own, in 12 threads.

## The test of harm

Sentries run as services and as batch. They read their mask and policy, fork, pin and unpin themselves, start threads and recompute `GOMAXPROCS`, while the ushers, the agent and the keeper are
stopped, frozen and killed. One run on four cores of Linux 7.3 had 18,600 moves, 400 freezes and 12 kills, and found no trace. It passes in emulated guests on 6.1 (cgroup v1 and v2) and 6.12 (v2).

To see it fail, the lift was changed to narrow and widen the mask as the prototype did, which it caught in 0.6 s, and to leave another policy behind, which took 1.6 s. A third change, to set
`SCHED_FIFO` for an instant, passed: the sentries' cgroups have no real-time budget on that kernel, so the call was presumably refused. No change was found that leaves a lent priority behind, so that check has not been seen to fail.

## Surges

`BenchmarkSurge` ran once in each of twelve cases, on four cores of a machine whose other cores were busy: with and without a surge of memory, with the agent running and frozen, and with the ushers working, frozen and killed.
No window of 100 ms had a p99 over the target, the slowest request took 20 to 43 ms, and 8.6 GiB were faulted in within 1.01 to 1.08 s.

## Where moves land

A scratch build split the count of strays, with no sentry pinning itself. The topology guest has seven usable CPUs, hyperthreads and two NUMA nodes.

| | Moves | On the twin | Elsewhere in the cache | In the other NUMA node |
| --- | --- | --- | --- | --- |
| Linux 7.3, four cores | 34,377 | | 328 | |
| 6.1, four cores, emulated | 3,014 | | 275 | |
| 6.1, topology, emulated | 4,246 | 998 | 235 | 108 |
| 6.12, topology, emulated | 3,796 | 780 | 210 | 75 |
| The same two, with the twin's hold and the minder's limit 20 times as long | 3,426; 3,581 | 99; 107 | 230; 258 | 140; 205 |

The hold of 100 µs is too short for an emulator, and works once it is scaled. Between 2% and 6% of emulated moves left their NUMA node. Real hyperthreads are still not measured.

## What went wrong on the way

| Wrong guess | What showed | Now |
| --- | --- | --- |
| Hooks that load on 7.3 load on 6.1 | Its verifier lost a bound that was checked on a copy of a variable, and then took a counted loop for an endless one | Variables are reached from the frame pointer itself, and an index is checked in the register that uses it |
| Ushers that the agent has not yet seen work are still starting | Ushers that were stopped within half a second of their start were kept for two minutes | Any beat since the last look counts |
| Only an usher could overwrite a thread's own mask | The test failed once on 6.1, as it grew a cpuset. With no ushers, 6.1 gives every thread the whole of a changed cpuset, and 6.12 does not | The test allows that one mask, and only while it grows the cpuset |
| A guest's disks keep their names | 6.12 numbered three NVMe namespaces in another order, and found no root | The ushers' guests have one disk |
