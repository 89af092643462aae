# A service across the fleet

## The problem

The people who own a service approve lending, or switch it off. Sublet knew a service on one node only. A target or a probe was set in each agent's file and needed a restart,
a pod could have neither, and the only ways to protect checkout in an incident were to list its nodes by hand or to stop the whole pool.

## The design

A node lists its services by name. Its broker answers with what the policy says of those names, and the node enforces that.

| Choice | Why | What was turned down |
| --- | --- | --- |
| The name is the workload that already keyed a node's history | No new object, and no registration | A custom resource, which bare machines lack |
| A node is told only of its own services | A policy of 10,000 services would be about 0.5 MB for each of 20,000 nodes at each change | Sending all terms to all nodes. It would spare a new replica its wait of up to 2.5 s |
| A list rides on a report that would be sent anyway | The link has no new messages, so a default run is the same as before, step for step | A report of its own, which was built first. It moved the beats, and one surge of the tests (22000154, with no overcommit) then restored late, in 2.8 s. That shows a margin of the node's rule which depends on timing, and was not traced |
| The node closes itself | An annotation then works with no broker, the deadline survives a new link, and the kill names the service | A drain by the broker. It was less code, but each new link would have restarted the deadline for a service that arrived later |
| A pause is a closure in the ledger, with its end where a drain has its deadline | No `policy set` or rollback lifts it, and the way in which entries apply did not change | An edit of the policy's text, which the next deployment of a file from version control would undo |
| The new keys are refused until the ledger writes format 6 | A broker of 0.5.0 drops all of its nodes at a key that it does not know, and would take a pause of a service for the stop switch of a pool of that name | A note in the changelog |
| A stated probe has no host, and can only GET | The agent is root on the machine's network, and anybody who can make a pod can annotate it | The rule's full syntax, which has `exec:` and raw TCP |
| Batch has 15 s to leave | A busy node needs about 13 s to be emptied without slowing the service that is to be protected | The stop switch's 10 s |
| Sums are made on request, outside the broker's lock | A list is replaced whole and never changed, so the lock is held only to copy pointers | Running totals, which would cost each report something and can't keep a maximum |

## What it costs

`go test ./internal/broker/... ./internal/link/wire -bench 'Services|Report'`, three times each, on two shared cores. All 60,000 replicas, on 20,000 nodes, are with one broker.

| | |
| --- | --- |
| A beat with no list, encoded and decoded | 69 bytes, 1.8-1.9 µs, as before |
| With a list of 3 services; of 110; of 256, which is the most | 347 bytes, 8.1-9.0 µs; 10 KB, 171-181 µs; 24 KB, 388-416 µs |
| The core's part of a beat; of one with a list of 3 | 1.3 µs; 2.4-2.7 µs, and no allocation |
| A list or a scrape of all services: under the lock; outside it | 1.8-2.1 ms; 72-73 ms |
| From a pause's arrival to an Order for each of 20,000 nodes | 29 ms |

So the lists of that fleet take about 0.02 core and 0.56 MB/s, by arithmetic, over all brokers.
At first every list was sent each 10 s. With 110 services a node that would have been 0.35 core, so a long list now waits a quarter of a second for each entry, which bounds it at 0.13 core.
A node whose pods change all the time can still send a whole list each second. Sending only the changes would mend that, and was not built.

With 3,000 real agents on stand-in machines, three brokers and a ledger, all in one process on two cores and linked over TLS, the last node had closed 0.31 to 0.68 s after the call was made, in five pauses. The goal is 2 s.
20,000 real links were not tried.

On a kernel, with one node, the command returned in 0.28 s with the node closed. Its container was killed 15 s later, and ran again once the pause had ended.
The same run had a new agent under a broker of 0.5.0, the refusals beside that broker, and its upgrade with a policy that it had stored. Another had an agent of 0.5.0 under a new broker.
