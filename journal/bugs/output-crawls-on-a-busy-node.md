# Output crawls on a small, busy node (open)

**Found by** the independent test of [the fix that paced the agent's work](deleting-scratch-slowed-services.md). It is `output-crawls-on-a-busy-node`, and `TestASmallBusyNodeCopiesOutputWithAQuarterOfItsIdleCPU` shows it.

**Cause.** Near three quarters of load, that work gets a sixteenth of the idle CPU, and the agent's own steps count against it.

**The try** was a quarter. A task printed 100 MiB on a node of 2 cores, on a shared machine. Each row is one run.

| Service's load | Share | The output took | Tenths of a second over 40 ms | Worst |
| --- | --- | --- | --- | --- |
| 72% | A sixteenth | Over 25 s | 0 of 249 | 21 ms |
| | A quarter | 14 s | 0 of 139 | 25 ms |
| | A quarter | 15 s | 0 of 146 | 24 ms |
| 90% | A sixteenth | Over 20 s | 82 of 199 | 248 ms |
| | A quarter | Over 20 s | 0 of 200 | 38 ms |
| | A sixteenth | Over 20 s | 14 of 200 | 108 ms |
| | A quarter | Over 20 s | 0 of 200 | 28 ms |

I expected the quarter to hurt at 90%, and only the sixteenth's runs missed. That was not traced, and there was no run without batch: [the machine's drift](../designs/the-rush-on-a-kernel.md) can do as much.

**Not kept.** Beside 1.3 of 2 cores, a quarter is 0.175 cores, which is nearly the share with which deleting made a service miss for seconds. Neither that case nor a large node was run again. They are the next thing to try.
