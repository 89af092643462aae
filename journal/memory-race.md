# The race for memory

Memory comes back only as fast as dying processes free it, and that takes CPU. Services that take both back at once can outrun the kills.
Of 48 random variations of `rush`, 4 broke a promise that way. Their generator was not kept, so `sublet search --surges` replaces it. The
old rule fails about as often on it: 47 of 480 seeds.

Figures are simulated unless they say otherwise. "Harvest" is over the ceiling.

## What a kernel does

`go test ./internal/linux -run '^$' -bench Teardown -benchtime 1x`: Linux 7.3, cgroup v1, 6 cores of a busy 32-core AMD EPYC virtual machine. Victims
hold 6 GiB, beside an open-loop service. Two runs each.

| Service's load | Victims | Priority | Their cores | GiB/s | Service's p99, ms |
| --- | --- | --- | --- | --- | --- |
| 85% | None | | | | 10-12 |
| | 1 | Idle | 0.33-0.36 | 3.0-3.4 | 15 |
| | 1 | The service's weight | 0.86-0.90 | 7.4-8.0 | 54-60 |
| | 6 | Idle | 0.45-0.52 | 3.6-4.4 | 19-24 |
| | 6 | The service's weight | 2.5-2.7 | 15 | 170-187 |
| | 6 | Highest | 2.9-3.1 | 18-19 | 157-169 |
| 95% | 1 or 6 | Idle | 0.06-0.10 | 0.5-0.8 | 42-216 |
| | 6 | Highest | 2.8-3.4 | 18 | 187-213 |

So the simulator gives hurried victims half of the machine, at the services' cost, and gentle ones 0.4 of the idle cores.
