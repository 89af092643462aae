# A kernel path for TCP

The gateway has since been replaced by [veth and NAT](veth-and-nat.md).

The gateway's own stack moved a tenth to a fifth of what the node does. The goal was 0.9, under the same rules of reach, on a node that must not become a router, and whose firewall may drop all that is forwarded.

## Options

Each was a prototype of a few lines, in private namespaces: one stream, BBR, no cgroups, three shared cores of an AMD EPYC, Linux 7.3, 12 runs of 0.7 s, half each way. Only the last was built.

| | Gbit/s, median and range | Why, or why not |
| --- | --- | --- |
| The node itself | 13.4, 10.7-16.3 | |
| veth, forwarded, with no NAT yet | 12.8, 10.8-14.5 | Forwarding must be on for the uplink, and stays on after a crash. No table can undo Docker's drop. Packets skip the output chain, so an operator's rules for batch would stop holding. NAT turns on tracking for the services too, and so gives them a limit that they did not have |
| veth, and nftables' `dup` in place of forwarding | 10.1, 8.4-10.9 | It needs no sysctl, and passes the output chain. But it skips IPsec policies, and needs a helper that is root, and a map entry for each flow. One rule that failed to match made a packet circle the loopback 360,000 times in a second |
| A socket of the node's, handed in by seccomp | Not tried | The program could connect that socket anywhere, or listen on it. It also loses an epoll registration that came before the connect |
| **veth to a private namespace, and `splice`** | 13.9, 11.3-17.0 | Kept. The node's own namespace is not touched, and reach, pacing and limits are the same code on both paths |

## How it works

Each agent has a namespace, the hub, in which every address is local. A rule in the container routes TCP to a veth pair whose other end is there. The hub drops each SYN, and the gateway reads it from a packet socket.
Once the destination has accepted, the gateway connects from that destination's address to the container's socket, which is itself connecting. TPROXY was the obvious way, but accepts first, so a refused connect would have succeeded.

| Detail | Without it |
| --- | --- |
| The hub drops the resets of a dying gateway's sockets, and the report holds a checksum of what has arrived | The hub acknowledges bytes that a starved gateway has not seen. If that then died, a task lost them and succeeded |
| A reset for a segment with no socket leaves by the link that the segment came by | All containers have one address, so it would go to another |
| `tcp_orphan_retries` is 16 in a container | Behind a slow destination its kernel gave up on a closed socket, and the upload was cut |
| The tun device is emptied when a pair is replaced | The stack answered a SYN whose next packet went to the hub. An emulated guest found this |
| An end of file counts only if the kernel counted a FIN | A write can take a reset's only error, after which a read finds an ordinary end |

## Figures

`go test ./internal/node/daemon -v -run SpeedOf -speed-runs 3`: a real agent on two cores, and the far machine on a third, all in one busy virtual machine. Medians of three runs of 2 s, in turn with the node's own.

| One connection | The node | `private` | Of the node's | `tun` |
| --- | --- | --- | --- | --- |
| A link of 10 Gbit/s, up and down | 9.5, 9.6 | 9.5, 9.6 | 1.00, 1.00 | 2.4, 2.0 |
| No limit, CUBIC | 52, 47 | 33, 33 | **0.63, 0.69** | 3.5, 3.2 |
| No limit, BBR | 25, 14 | 13, 17 | **0.52**, 1.17 | 2.8, 2.6 |
| A round trip, µs | 47-91 | 160-261 | 3.1 times | 222-277 |
| Connect, echo and close, ms | 0.45 | 1.7 | 3.7 times | 2.3 |

So the goal is met where the link is the limit, and missed where a core is. The gateway takes 0.55 to 0.6 of a core meanwhile.

The prototype's 1.0 was a wrong guess for the real thing. With BBR, an upload stayed at 11 to 15 Gbit/s whatever was tried: no pacing, larger buffers, and a core each for gateway and task. The cause was not found.

| Change, by itself | An upload with CUBIC, Gbit/s |
| --- | --- |
| None | 23 |
| 1 MiB unsent in place of 128 KiB | 27. Not kept: it is within the noise, and costs memory for each connection that stalls |
| Packets of up to 512 KiB on the pair | 34 |

A pair makes a new namespace about 1 ms dearer (`BenchmarkNewNamespace`), and the hub costs an agent's first start 40 ms. With `tools/time-task`, `sublet run -- true` took 71 ms, against 74 and 85 with `tun`.
Agent and keeper took 12.8 to 15.1 ms for a short container, against 12.1 to 12.7, since 218 of 1,000 needed a new namespace. With 64 spares in place of 16, 79 did, and it was 11.8 ms in one run.

## Ports

| Choice | Why |
| --- | --- |
| The node picks the number, which is the same inside | Two tasks of one job may share a node. Most programs advertise the port that they listen on |
| A listener on the node, and no overlay | A Dask scheduler or a Spark driver outside the pool must reach its workers too. The cost is that a port is open to all that reach the node |
| Callers get no answer until the task listens | A proxy that accepts and then resets breaks every loop that waits for a peer |
| An abstract socket marks each port | A neighbour's gateway may be another agent's, and a file would outlive a crash |

## Stalled connections

A container that stopped reading 1,000 downloads could fill the gateway's memory, which all share. Each container now has an allowance for large buffers, and its further connections get small ones.
Resetting the largest would have bounded several containers too, but could cut an upload whose sender has already exited with 0. Ending the container would have failed tasks that are only slow.

| `SUBLET_TEST_STALLS=1 go test ./internal/node/daemon -v -run Stalled`, on cgroup v1 | `private`, MiB | `tun` |
| --- | --- | --- |
| An allowance of 96 MiB | 298 | 288 |
| 64 MiB, reads of 16 KiB, and half the stack's send buffer | 229-239 | 248-258 |
| Also copies of 8 KiB in the stack | 229-239 | 197-211 |

With no allowance, the downloads had not all got their first 512 KiB after a minute. A receive buffer of 64 KiB in the stack slowed an upload to 300 kB/s, so that one stays large.

## Left

UDP always takes the gateway's stack, and so does TCP from a socket that is bound to `eth0`. The members of a group are not told each other's addresses.
Several containers' stalled connections together can still fill the gateway's 512 MiB.
