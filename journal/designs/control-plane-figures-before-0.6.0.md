# The control plane's figures before 0.6.0

These were in the manual until [the runs of 0.6.0](control-plane-of-0.6.0.md) replaced them. They come from several commits between 0.3.0 and 0.6.0, on AMD EPYC virtual machines. Misses are in bold.
The faults of a zone in network namespaces and the pause of a service were not measured again.

## The control plane

20,000 simulated nodes, each on its own connection, with three brokers on one machine of 32 cores: `sublet bench scenarios/NAME.yaml --hollow 24`. Each figure is from one run, cut to about a minute, and none broke a promise.
[The journal](control-plane-speed.md) has the roofline.

| | | Goal |
| --- | --- | --- |
| `rush`, in full and with no hollow nodes: brokers and ledger | **2.25 cores**, 1,522 MiB | 1.2 cores |
| Its `shrink_seen`, `kill_seen` and `place` p99 | **620, 610 and 136** ms, on a crowded host. It broke guards. Cut to 78 s on a quieter host, it had **460, 205 and 28.5**. [The journal](where-the-time-goes.md) says what is the lab's | 200, 40, 15 |
| `three-failures` in full, and `three-failures-50k` with 50,000 hollow nodes and 5,000 starts a second: the longest pause in starts | 1.9 and 0.7 s. None was killed for a lease, but both broke guards | 3 s |
| `churn-fast` with `--teams 40`: finished a second, and `place` p99 | **50,700**, at **134** ms. The scheduler's lock is 85% busy | 75,000, at 100 |
| The same with `--zone-round-trip 20ms`, and tasks of a 64th of the memory | **57,700**, at **240** ms | 60,000 |
| `churn` with no hollow nodes, three runs in turns with 0.3.0 | **17,000-20,000**, at **415-540** ms, as the simulated nodes lack CPU. 0.3.0 did 21,700-24,600, at 170-194 ms. Brokers took 4.0 cores, and 0.3.0's 6.7 | |

| Fault | Pause | Goal | How |
| --- | --- | --- | --- |
| A leader's zone loses large packets | 4.6-5.1 s | 10 s | Three zones in network namespaces, once for the ledger and once for the queue. Nothing was killed, here or in the next two |
| A leader's syncs take 600 ms | The lead moves in 5-7 s | 10 s | The same |
| One link between zones is cut | 1.6 s | 10 s | Once |
| A zone with two of five members is cut off | 2.7 s | 3 s | The audit's `zones`, once |
| The zone of both leaders is lost in the surge | **5.5 s**, and none killed for a lease. The slowest shrink took 0.4 s | 3 s | `rush-zone`, once. Its scheduler restarts from disk, where a replica would be quicker |
| All servers are away for 10 s | None killed for a lease | None | `outages`, once |
| They are away for 90 s: until 90% of batch is back | 50 s | 60 s | Another such run |

A [pause of a service](../../docs/services.md) closed the last of 3,000 linked agents in 0.3 to 0.7 s, five times, where the goal is 2 s. Their machines were stand-ins.

## Overload

Three brokers are held to a CPU quota, beside hollow nodes. Each figure is from one or two runs, on busy machines. [The journal](overload.md) has each run.

With 4,000 nodes, each broker uses about 0.25 core when it is free. Each quota below lasted 22 s, one after another. 0.5.0 had two runs.

| Cores for each broker | Overload | Renewals a second | In 0.5.0 | Starts a second | In 0.5.0 | Nodes linked | In 0.5.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.17 | 1.5 | 2,860 | 2,870-2,880 | 350 | 400-500 | All | All |
| 0.125 | 2 | 2,870 | 2,850-2,880 | 660 | 540-590 | All | All |
| 0.085 | 3 | 2,060 | 1,690-1,810 | 220 | 260-300 | All | 2,500-3,100 |
| 0.05 | 5 | 420 | 0 | 5 | 0 | All | None |

Of about 73,000 containers, none was killed for its lease, where 0.5.0 killed 46,000 and 51,000.

| | | Goal |
| --- | --- | --- |
| Brokers have a third of the CPU that 10,000 nodes need, for 60 s | None killed | None, at a half |
| They have a fifth | All are linked 1 s after the end, and 44% of the containers are killed | 10 s |
| All restart at the surge's peak, with 0.3 core each for 10,000 nodes | **26 to 40% killed, and back in 39 to 43 s.** With 0.5 core, none and 11 s. The two runs reported 1 and 2 starts as `lost`, and were not repeated after the fix for that | None; 15 s |
| A cold start of 20,000 nodes, with 0.5 core each | 35 to 40 s | 60 s |
| One pool floods: another's `place` p99 | 61 ms | 100 ms |

## Scale

250,000 simulated nodes in one pool on 57 machines, once each: `sublet bench scenarios/NAME.yaml --ledger-apart --broker-cores 0 --brokers 28 --hollow 24 --teams 40`,
[in parts](../../internal/lab/README.md#a-bench-on-many-machines). The scheduler had 8 cores, and its lock was the limit.

| | `rush-250k`, cut to 3 minutes | `rush-250k-faults`: a frozen leader, and a restart of every broker and member | Goal |
| --- | --- | --- | --- |
| Batch's share of the idle CPU | **0.58**, in 2.7 million containers | **0.55** | Full |
| Broken promises | None | None | None |
| `shrink_seen`, `kill_seen`, `place` p99 | **1,900, 7,300, 210 ms** | | 500, 250, 100 ms |
| Every node holds a grant again | | **11.2 s** | 10 s |
| Killed as their leases ran out | None | None | None |
| Brokers and members together | 20.0 cores, 12.9 GiB | 22.5 cores, 14.4 GiB | |

Both broke guards. Of two more runs, with a wider window that was not kept, **one broke `outlived_lease` 1,534 times**. The five cases shown were 1 to 2 ms past the allowance for the machines' clocks, which were not measured.
[The journal](quarter-million.md) has each machine's CPU and memory, and the way to a million nodes.
