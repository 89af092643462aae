# Placement under a backlog

**Problem.** A backlog is only two tasks a node, and is refilled as tasks start. If small tasks take every hole, the
queue fills with large ones. Then no small task is left for the small holes, and they stay empty.

**First guess, which was wrong.** Keeping a node for a large task (a *claim*) leaves its hole idle, so claims looked like
a cost paid for fairness. The first version (3960405) capped them at a twentieth of the fleet. A test that expected
nodes 98% full found them 97.1% full, and the sweep below shows why: the clog costs more than the claims.

All figures are simulated, with one seed: `runBacklog` in `internal/placement/backlog_test.go`, 300 steady nodes, no
network, 40 minutes after a warm-up of 20. Each cell is the share of CPU allocated / the largest tasks' share of starts
over their share of arrivals. *Usual* is the mix of `rush` on nodes of 10 to 17 cores, *tight* the same on 2 to 6 cores,
and *lopsided* 95% one-core and 5% ten-core tasks. *Overloaded* adds arrivals, so that small tasks never run out.

| Rule | usual | tight | lopsided | usual, overloaded | lopsided, overloaded |
| --- | --- | --- | --- | --- | --- |
| Oldest that fits, no claims | 0.955 / 1.00 | 0.868 / 1.02 | 0.660 / 0.99 | 0.958 / 0.35 | 0.829 / 0.01 |
| Largest that fits, no claims | 0.957 / 1.00 | 0.870 / 1.03 | 0.660 / 0.99 | 0.950 / 0.32 | 0.829 / 0.01 |
| Claims on any node, up to 5% of the fleet (3960405) | 0.971 / 1.00 | 0.930 / 1.06 | 0.946 / 0.99 | 0.973 / 0.79 | 0.916 / 0.12 |
| The same, up to 30% | 0.991 / 1.00 | 0.957 / 1.03 | 0.902 / 1.00 | 0.991 / 0.93 | 0.924 / 0.73 |
| Claims in proportion to nearness | 0.996 / 1.00 | 0.982 / 1.05 | 0.990 / 0.99 | 0.995 / 0.97 | 0.989 / 0.85 |
| **To its cube** (3995653) | 0.998 / 1.01 | 0.992 / 1.04 | 0.981 / 1.18 | 0.997 / 0.98 | 0.977 / 1.07 |
| To its fourth power | 0.998 / 1.00 | 0.994 / 1.03 | 0.986 / 1.17 | 0.997 / 0.96 | 0.981 / 0.80 |

*Nearness* is the share of the request that a node already has free. A lane may claim a node while its claims are fewer
than its overdue tasks times that power of the nearness. So the first claim is always allowed, and later ones wait for
a node that is nearly there. Ratios above 1 are a backlog of large tasks from the warm-up being worked off.

In the first four rows a task is overdue once passed by one half a queue younger, and in the rest a quarter. From a
tenth to a half, that moved the allocated share by under 0.02. Largest-first gained nothing, because a task that has
been passed over is the oldest anyway, so it was left out.

**The index.** A hole looks for its task in a short sorted array of lanes, which is exact. A new task looks for its
node in a 64 by 64 grid of free CPU and memory, with bitmaps. A heap for each CPU level was the alternative, set aside
on paper: it costs a logarithm on every grant update, and updates outnumber picks. The grid can miss a fit with under a
fifth to spare, so one waiting lane searches again each second. With 100,000 nodes, one update, one arrival and one pick
together take 0.9 µs and allocate nothing (`go test ./internal/placement -bench .`, on a busy AMD EPYC).

**Not measured here:** what the outlook is worth. `lasting` in `policy.go` is where it meets the learned run times.
