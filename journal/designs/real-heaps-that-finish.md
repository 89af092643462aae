# Do real programs with large heaps finish?

## The problem

Where services have requested 90% of the memory, tasks in five runtimes should all finish, with at most one start of a job killed to learn its pages. Only simulated pages had been tried.

## The tool

`tools/finish-heaps` submits one job for each program and size to a real node, and reads each task's attempts. It runs the benchmark's own programs, and one more in Go.
The benchmark itself was not used, since it has one size of heap for a run, and stops counting before a large task ends.

## Results

One run each, on Linux 7.3 with cgroup v1. The node had 2 cores and 40 GiB. Its service requested 90% of both, and used a fifth of the CPU and a tenth of the memory. A heap is about two thirds of its request.

| Request | Programs | Finished | Killed |
| --- | --- | --- | --- |
| 1 GiB | Go, Node.js, a forked Python pool, a JVM and DuckDB | 10 of 10 | None |
| 4 GiB | The same | 10 of 10 | One start of DuckDB |
| 16 GiB | A JVM, alone, on a later build | 1 of 1, in 260 s | None |

That one kill taught the scheduler nothing, and led to [a wrong reading](../bugs/a-task-was-killed-as-it-ended.md). The first two rows are from before its fix.

## What this does not show

The goal is for 30 cores. There the worst surge is 15 times as fast, and a stall costs 15 times as much, so the bound on small pages differs. And only three tasks or so ran at once here.
