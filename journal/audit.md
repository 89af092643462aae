# The audit

## The problem

`sublet check` was written beside the product, and reads taps inside it. A mistake about a promise could be in both. So the
[audit](../audit/README.md) was written from the design's promises, the user docs, the `.proto` files and `--help`, before any of the
product or its checker had been read. `docs/promises.md` is the list that came out of that reading.

## Decisions

| Question | Chosen | Set aside |
| --- | --- | --- |
| Nodes | Real agents, with containers and services that write their own lives down | Simulated nodes give more load, but their record is the product's own simulator |
| What to blame | Only what the record proves: a container ran from its first line to its last | Guessing when a container died fires on a busy machine |
| CPU on a busy machine | The service's share of what its node got | Its absolute CPU blames Sublet for other programs |
| Whose connection is it? | The proxy looks for the socket among the parts' open files | A proxy for each caller. Agents and brokers dial the one address that a broker advertises |
| Growth during a cut | Lists, whose sending time bounds their age | A feed, whose messages may have been held up |

## What was wrong with the audit

Each of these first looked like a broken promise. Each was traced in the record before the check was changed, and the record was judged again.

| Seen | Cause | Change |
| --- | --- | --- |
| Two containers "lost" | They were squeezed so hard that they wrote no line in 9 s | A census of the containers' cgroups, which also makes the other checks stricter |
| Grants grew 27 s into a deaf scheduler (seed 2) | The proxy named callers by local port alone, and let a connection through. Heartbeats did succeed from then on. `faults-happened` said so | It matches both ports |
| 189 thousandths of a core under a target of 187 (seed 3) | An id had ended 4 s before a retry brought its acknowledgement, and was counted at the later time | It is counted beside those that ran all the while |
| `failed_to_start` (seed 1), `drained` (seeds 3, 4) | The rig had pulled the agent's disk | The reasons were misleading: see below. `node_fault` is allowed only while that node's disk is pulled |
| Five containers there 373 ms after a wake (seed 4) | The census counts processes that are being torn down. The last line of any container came at 118 ms | 200 ms for lines, and 2 s more for the census |
| 27 containers "lost" in a short run, at a load of 110 | Their ends came over 6 s late, a limit that no promise states. The records were not kept, so why they were late is unknown | The scheduler stops nothing until every id has had time to end by itself |

One run (seed 5) broke off because a frozen agent was gone when it was to be woken. Its log is silent, and the kernel killed nothing for memory. The cause
is unknown. The rig now logs how each process ends, and gives each its own process group.

## What was wrong with Sublet

No run broke one of the four promises. These were found, and have been fixed:

- A node that lost its disk killed its containers as `drained`, a reason that the API gave only to an operator's action. A start on that disk ended
  as `failed_to_start`, which fails a task for good. Both are now `node_fault`, which counts as disrupted.
- An intent that a frozen node never heard was later answered as acknowledged, and ended as `node_lost`. That is safe, but the API said that the node had admitted it.
- Two pages gave 3 s and 5 s for closing a silent feed. The deadlines of a drain and of the stop switch did not say that they need a linked node.

The design's "2 s and 8 s" leave out heartbeats that the network holds up, and its 2 s for memory leaves out very large containers.
`docs/promises.md` states both. The review of the checker is in [checker-changes.md](checker-changes.md).

## Promises that no check of the audit covers

A second reader drew the list up afresh from the design and the manual, and held it against the 22 checks. Each of the four
promises has its checks. These parts have none, so a pass says nothing about them:

| Promise | Why not |
| --- | --- |
| The services' p99 | The service only spins and holds memory |
| A container gets a third of its CPU request over any minute | No check |
| `amount` is within 2 s no more memory than the services leave, and within 60 s no more than three times the CPU | `restore-memory` judges the containers, not the grant's number |
| `amount` rises only with `target`, and a version changes only with it | No check |
| A fall closes the door on the node before a broker knows | `stale-version-refused` counts only versions whose successor the scheduler had seen |
| Renewal stops within 3, 8 or 18 s | Only what follows from it is seen |
| No new work on a cut-off node "at once" | `no-start-after-hold` begins at the hold. Before it, an admission only makes `faults-happened` doubt the fault |
| A drain, a cap and the stop switch meet their deadlines; pools are kept apart | No policy is set |
| The keeper holds batch to the least CPU, and a dead keeper is replaced | Only the service's share and the end of the hold are judged. A keeper and its agent are never struck together |
| A kill's reason is true | `true-reasons` takes `reclaimed_cpu`, `reclaimed_memory` and `kernel_oom` on trust |
| Victims get notice, and go lowest priority first | No check |
| An id older than the history is `expired`; unread ends have a bound | No run fills either |
| A starting member waits for both others; backups; changes of members | A wiped or old disk is tried, but never with another member down |
| Synced writes survive a power loss; wall clocks may jump; clocks run through a suspend | They need separate machines |
| The Go client, `sublet scheduler` and its standby, and Kubernetes | The audit brings its own scheduler |
| Roles, revocation and the limits on requests | No check |

## Runs

All were on one machine of 32 cores with cgroup version 1, at a load of 60 to 110 from other work. Agents, brokers and containers were real. A full run
had 3 nodes of one core and 2 GiB, 60 new ids a second, and 28 faults.

| Run | Commit | Acknowledged | Refused | Result |
| --- | --- | --- | --- | --- |
| Seed 1, first try | Before 6b7391f | | | Broke off: the rig could not wipe a disk that was in use |
| Seed 2 | Before 6b7391f | 3,571 | 18,482 | Void: the proxy leaked |
| Seed 1 | Just after 6b7391f | 2,986 | 18,776 | Nothing broken under the corrected judge. Too few memory surges, so the service now uses huge pages |
| Seed 3 | The same | 3,069 | | All 22 checks held under the corrected judge |
| Seed 4 | d71bc32 | 4,114 | 18,371 | The same |
| Seed 5, first try | a0481bc | | | Broke off, as above |
| Seed 5 | Just before 8f8169e | 3,262 | 19,112 | All held |
| Seed 6 | c262a8f | 3,016 | 19,142 | All held |
| Seed 7 | c262a8f | 2,804 | 19,870 | All held |
| Seed 8 | 2884d3f | 3,238 | 18,776 | All held, under the [tightened judge](checker-changes.md#later-changes-to-tests) |
| Seed 9 | 2884d3f | 4,286 | 18,379 | The same |
| The parts started one by one, on loopback: 2 nodes of two cores, 200 ids a second, 6 faults | c262a8f | 2,284 | 25,596 | All held |

Seeds 8 and 9 were new, were run once each and side by side, after the last change to the product, by someone who wrote neither it nor the
audit. Beside them, seeds 400,001 to 500,000 of the search (simulated) had no failure. The audit's nodes have one core and it measures no latency,
so these passes do not undo the [missed restore](../docs/figures.md#a-real-kernel) on a larger real node.

**The audit has not run on separate machines.** None could be had. So it has met no real loss of unsynced writes, no real network, and no jump of a wall clock.

## After the last fix

465b9c1 changed how a real node kills, so the audit ran again at f990e0d, on seed 10, beside a benchmark and the tests. All 22 checks held.
