# Large fleets, under faults

The aim was `rush-100k` on about 100 machines, then on 1,000, and five fault scenarios at 20,000 nodes on three seeds each.
**Most of that is not done.** This says what ran, what failed, and what the next attempt should know. Nodes are simulated
unless it says otherwise; brokers, ledger, scheduler, sockets and TLS are real.

## Machines

Virtual machines were scarce. Of six requests to start a set, one was granted; three of those refused were for only 8. The most held at
once was 33, with 158 cores, for five minutes, and I gave them back too soon. So one run finished on separate machines, three more
were cut off unjudged, and the rest shared one 32-core machine with other work. There is no run at 100,000 nodes, none with a
real loss of power, and no curve. `--real-group` and `rush-100k-mixed.yaml` are ready for the 1,000 machines, and have been tried
only on loopback, with one real node among 2,000 (70 s, no violation).

## Every run at 20,000 nodes

"Wait" is the longest that the harness saw a process of nodes kept from a CPU. Above 100 ms the machine was too busy.

| Scenario, seed | Commit | Where | Wait | Violations | Harvest | Guards missed |
| --- | --- | --- | --- | --- | --- | --- |
| `rush-faults`, 1 | 890a834 | 8 machines | 0.28 s | 0 | 0.728 | |
| `rush-blackout`, 1 | ffe26ff | A | 2.4 s | 0 | 0.390 | |
| `rush-delay-brokers`, 1 | ffe26ff | A | 0.35 s | 0 | 0.700 | |
| `rush-delay`, 1 | 0175d54 | A | 1.0 s | **77** | 0.710 | `restore` p99: CPU 1,500 ms, memory 600 ms |
| `rush-delay-agents`, 1 | 0175d54 | A | 1.2 s | 0 | 0.717 | `restore` p99: memory 500 ms |
| `rush-blackout`, 2 | 2c544d7* | A | 1.4 s | 0 | 0.395 | `restore` p99: CPU 300 ms |
| `rush-faults`, 2 | 2c544d7* | A | 1.5 s | 0 | 0.733 | `restore` p99: memory 300 ms |
| `rush-delay`, 1 | 2884d3f | B | 0.48 s | 0 | 0.714 | |
| `rush-delay-agents`, 1 | 2884d3f | B | 0.33 s | 0 | 0.723 | |

A: two runs at once on 16 CPUs, at a load of 65 to 100. B: one run on 13 CPUs, beside another on 13. *With the early refusal described below.
Putting two runs on 16 CPUs was a mistake. They need 13 on average, and the surge takes more.

The 8 machines were one of 4 cores for the scheduler, three of 6 for the brokers and four of 4 for the nodes, with `--clock-error 50ms`.
Brokers used 3.25 cores and 2,829 MiB by the kernel's count. Seen from outside, a broker's machine was 70 to 81% busy in the surge and a
machine of 5,000 nodes about 70%, each under 10% of its memory. Sublet's processes explain about a third of that. Those machines
pass their packets through tunnels that run on their own cores, which is the likely rest. So 100,000 nodes would need about 130 busy cores there.
`placing_gap_ms` was 14,400 on both seeds of `rush-faults`, whose leader dies while all that the scheduler hears is 3 s late.

## The run that failed

`rush-delay` had 75 `restore` violations, one `over_grant` and one `overlent`. The four nodes that the report names were all in one process. Their
records show agents that did not run for 0.6 to 2.6 s in the surge, so the harness's own figure for the wait is too low. The last two violations come
from that alone: the checker was not told that the agent was frozen, and held it to the rules for one that runs.

It was tempting to blame the machine for the rest too. But a frozen agent is what the keeper is for, and on `checkout-4836` it was late. The agent's last step
was at 2:32.16, with the services growing by 15 GiB/s. The keeper took over at 2:32.46 and killed nothing, since it had no earlier reading and so saw no growth.
At 2:32.56 memory ran short, for 300 ms, and at 92% load the queue took 2.8 s to drain.

My first try at this in `replay` paused the agents at 2:31 and showed nothing: that is before the kills begin. `agents-stall.yaml` pauses them again and again.

| Option | Memory stalls | Longest spell | Harvest |
| --- | --- | --- | --- |
| As it was | 39 | 1.2 s | 0.374 |
| **The keeper reads memory from the first missed step** (2884d3f) | 3 | 0.6 s | 0.363 |

Those are from `replay`, on one seed, where neither broke a promise. Two options were not built. Passing the rate in the agent's watch changes a stored format, and the rate would be
300 ms old. Looking 400 ms ahead would make every node kill earlier, for the sake of a rare one. Three stalls remain, so the margin is thin: the
agent keeps 300 ms of growth free, and the keeper can take 350 ms to step in. No scenario, limit, harness or checker was changed after the failure.
The same seed then passed, but it had more CPU as well as the fix, so only the `replay` figures show what the fix did.

## Coming back from a blackout

Every node should hold a grant within 10 s of all brokers restarting. After 45 s without them, that was missed each time.

| Nodes linked after | 10 s | 20 s | 30 s | 40 s |
| --- | --- | --- | --- | --- |
| 8 machines, one part's 5,000 nodes (run cut off later) | 92% | | | |
| A, seed 1 | 0 | 23% | 85% | 100% |
| A, seed 2, with the early refusal | 1% | 35% | 81% | 100% |

On seed 1 the brokers took 14 s to be ready, and meanwhile finished 15,000 handshakes only to refuse the link. I guessed that
those starved the ledger, and refused links at the first TLS message until the broker was ready. That gained next to nothing, and
it hides the reason from the agent, so it was dropped. What remains is the storm itself. A dial that takes 2 s starts another beside it, which
adds work just when CPU is short. In A the nodes share their CPUs with the brokers, so this says little about a real fleet.

## A broker joins and leaves

The largest run was the calm first two minutes of `rush-100k` at half size: 50,000 nodes, 6 brokers and up to 617,000 containers, on 26 CPUs of one busy
machine (2884d3f, wait 0.9 s). It had no surge. It had no violation and no kill; brokers used 6.65 cores and 6,079 MiB, and `place` p99 was 106 ms, twice the aim for 100,000.

A seventh `sublet broker` joined at 1:00, and had 3,100 nodes within 10 s. It got SIGTERM at 1:39, and they had all moved within 3 s. Two things could be better.
Its even share was 7,143, but the others stopped shedding at a tenth above the mean, so one broker added to six or more stays under half full.
And `sublet status` showed the broker that had left in good order as a problem, for 6 to 11 s.

## What should break next

These are estimates from the runs above and from the limits in the code, not measurements.

1. **A restart of the whole ledger.** Members read their snapshot and log before any grant is renewed, and that grows with the containers: 250,000 here,
   1,250,000 at 100,000 nodes. Once it passes the 15 s hold, even a short outage of all three kills work.
2. **Spare connections.** A broker keeps spares in two thirds of the room that its links leave of 18,000. Every node has one up to 7,200 links a broker. With nine
   brokers for 100,000 nodes, 41% do, and a broker's death means some 6,500 handshakes. Fourteen brokers would cover all.
3. **The one leader and the one scheduler.** `rush` starts about 3,600 containers a second for each 20,000 nodes, and `churn` has reached 30,000. That puts the limit near 160,000 nodes.
