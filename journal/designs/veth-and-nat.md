# veth and NAT in place of the gateway

The gateway ended each TCP connection in the middle, so it acknowledged bytes that the destination never got. A write after a reset succeeded, and so did 300 kB to a server that had closed.
Five more known issues came from its buffers and its death. Each fix had added a guess. No proxy can be right about this, so the node's own kernel now forwards, and gVisor is gone.
[The earlier entry](kernel-network-path.md) rejected that for what it does to the node. This one is about those costs.

## Choices

Only the bold options were built. The others were reasoned about.

| Problem | Option | Why, or why not |
| --- | --- | --- |
| `nft flush ruleset` would open the node to batch | Routing rules | The local table comes first. A rule before it cuts off a node that has moved that table, as for a VRF |
| | A table with an owner, which a flush skips | It goes when its process does, and can persist only from Linux 6.9 |
| | **The container sends each frame to the wrong address, and a rule on its link takes it in** | With no rule, the kernel drops it. Multicast is every host's, so a rule inside the container drops that |
| The links | A bridge | It floods such frames, and brings in `br_netfilter` |
| | **A routed pair for each container** | Its name claims its address among all agents, and it goes with its namespace |
| Who turned forwarding on | A file | Agents with different folders would have to share it, and it would not see Docker's later write |
| | **The value 2** | The kernel takes it as on. Any other program writes 1, and the agent then lifts its guard |
| Router advertisements | `accept_ra` 2 for good | Each link would still say that it is a router |
| | **Put each link's own switch back** | Forwarding looks only at `all`, and advertisements only at the link's. `accept_ra` is 2 just for the write, which would drop the routes |
| A nameserver on the loopback | NAT alone | systemd-resolved answers only what comes by `lo` |
| | A relay in the agent | Look-ups would fail during its restart |
| | **A small process, only on such nodes** | |
| Batch's part of the tracked connections | `ct count` | It walks its whole list for new connections |
| | **A rate in the kernel, and a count by the agent** | The same read deletes the flows of containers that have ended, before their addresses and ports serve again |
| A firewall in the way | Add a rule to its chains | They are its owner's, and legacy iptables would need a second mechanism |
| | **A trial call, and the rule to add** | It is a call between two of batch's links, so a rule that accepts only some links can fail it wrongly |
| Tests and the lab | **A test binary that can make nodes enters a namespace of its own. The lab sets `forwarding` off** | The lab's servers must be reached from the machine. An older agent ignores the variable |

## What failed

- **Two shapers that faced each other fell to the least rate.** Each one's acknowledgements waited in its own class, which the other took for a queue. 300 echoes between two tasks did not end in a minute, with round trips of 4 s.
  Bare acknowledgements now pass the classes, and one that comes with bytes is no sign of a queue. The test takes 3 s. Lent pods had the same shaper.
- **The tests' uploads relied on the gateway's buffers.** On Linux 6.1 a task's own send buffer did not hold the 200 KiB that the server leaves unread, so the task never exited. They now ask for such a buffer.
- **UDP lost its back pressure,** since the node takes a forwarded packet off its socket's account. The shaper now reads the node's queue while large datagrams are sent.
- **The trial passed under firewalld,** which refused every task's calls. It had called a port of the node's, and firewalld accepts whatever has had its destination translated. It now goes untranslated between two namespaces,
  and the end of a task that called out waits for the first one.
- **NAT from the top quarter of the ephemeral ports harmed services.** With 500 connections of batch's to one server, the node translated 18 of a service's 900, and those were reset when the agent stopped.
  After a task had connected for each record, 116 of a service's 3,000 calls took over 9 ms, since the server had their ports in TIME_WAIT with later timestamps. With `tcp_rfc1337` on the server, calls timed out.
  TCP now leaves from above that range, which leaves 4,536 ports for 7,058, and all containers' timestamps follow one clock. No call is then late, and the task's 9,000 take 4.3 s, where 2,677 took 12 s.
- **Look-ups stalled after 7,058,** since each keeps its port for 30 s. UDP now has the whole ephemeral range.

## Figures

Four shared cores of a busy AMD EPYC, Linux 7.3. The transfers are one run of 2 s each, from `go test ./internal/node/daemon -v -run SpeedOf -speed-runs 1`, and the node's own figure moved by up to a half between the two runs.
A container now uses the machine's default congestion control, here BBR, whatever a route on the node says.

| | The gateway, and the node then | NAT, and the node then |
| --- | --- | --- |
| A link of 10 Gbit/s, up | 9.6, 9.6 | **7.7**, 9.2 |
| The same, down | 9.6, 9.5 | 9.3, 9.5 |
| No limit, BBR, up | 13.9, 17.3 | **9.3**, 16.6 |
| The same, down | 13.7, 11.7 | 9.8, 12.3 |
| No limit, CUBIC on the node, up | 30.3, 21.9 | **7.1**, 21.1 |
| The same, down | 16.8, 29.5 | 14.9, 20.0 |
| A round trip, µs | 172, 80 | 150, 144 |
| Connect, echo and close, µs | 906, 239 | 373, 373 |
| `BenchmarkStart/private`, ms, two runs of 150 | 29.2 and 29.7 | 25.9 and 26.5 |

So a call costs what the node's own does, and the gateway's 0.5 to 0.9 of a core is gone. One fast upload is slower. The shaper is the likely cause, which was not checked.
That start reuses a namespace. The start of a task that has used the network needs a new one, and was not timed.

## Left

- A flush while no agent runs leaves the node forwarding, unguarded, until one does.
- While no agent runs, uploads keep their last rates, and a new destination is not shaped.
- A flood of datagrams of under 1,000 bytes does not yield.
- NAT takes the address of the link by which a packet leaves, and not a route's `src`.
