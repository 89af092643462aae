# A network of batch's own

The gateway has since been replaced by [veth and NAT](veth-and-nat.md).

Batch shared its node's network. It reached the services' loopback ports, abstract sockets and link-local addresses, and took a
restarting service's port. A namespace fixes that. The question was the way out.

| Option | Changes on the node | Cost of a start | Why not |
| --- | --- | --- | --- |
| veth and NAT | Forwarding, firewall rules, connection tracking | 1.3 ms over an empty namespace, by `ip -batch` | It makes a production machine a router. An accept in one nftables table can't undo a drop in another, so Docker's or ufw's forward policy would cut batch off. IPv6 forwarding turns off router advertisements. A loopback nameserver still needs a proxy |
| pasta, one for each container | None | Not measured: Debian 12's could not open its tun device in the test | A program to install, and a process for each container. Keeping it from the node's own addresses needs rules in every namespace, kept up to date |
| One namespace for all batch | As for its way out | None | Two tasks couldn't use one port, and one team could reach another's loopback |
| **A tun device, and one gateway on gVisor's stack** | None | 3.7 ms | It is slower than the kernel |

Only the last was built. It decides on each connection as it is made, by asking the kernel's routing table, so an address that the
node gains later is covered. It is the same program as the agent, so there is nothing to install. TCP has since been given [a faster path](kernel-network-path.md).

## Figures

4 vCPUs of an AMD EPYC, Linux 7.3, cgroup v1, at eadaab6. `go test ./internal/node/linux -run NONE -bench 'Start$' -benchtime 300x` times
`true` from admission to end; the range is of three runs. Two earlier runs on the same machine gave 24 and 27 ms for `private`, and
did not repeat. Traffic is one Python client against a server across a veth pair, in one run.

| | 0.1.0 | `host` | `private` |
| --- | --- | --- | --- |
| One container, ms | 11.3-12.3 | 12.7-13.4 | 15.9-18.1 |
| Starts a second, 16 at once beside 100 that sleep | | 113 | 70 |
| One connection down and up, MiB/s | | 2,795 and 1,344 | 389 and 364 |
| Connect, echo and close, ms | | 0.28 | 1.38 |
| A DNS look-up, ms | | 0.24 | 0.67 |

The gateway holds 5 MiB of its own with 100 silent containers, and 16 MiB after that traffic. A container gets a stack at its first packet.

## Details that give a wrong answer otherwise

- A reset on one side must reset the other, or a cut download ends in a clean end of file. The gateway's sockets linger for zero
  seconds until the container has finished sending, so its death resets them too.
- A container's kernel goes on sending after the container has exited. The gateway waits for those connections, up to a minute.
- The gateway is beside batch's cgroup, since batch's memory cap falls to what the containers request. So it has idle priority but
  no quota, and its use counts as the machine's. The throttled containers drive all its work, and it uses two cores at most.

## Sockets in the file system

A read-only mount does not stop `connect`.

| Option | Why not |
| --- | --- |
| Cover `/run`, and the sockets that exist at the start | It misses a socket in `/var/lib` that is made later |
| Refuse `AF_UNIX` with seccomp | Python's multiprocessing needs it |
| An overlay on every mount | A task that waits for a file to appear may wait for ever. It is the second choice |
| **Idmap every mount, with only batch's group mapped** | Files show the wrong group |

A mount over a file falls off when the node renames another onto it, as it does with `resolv.conf` and a kubeconfig. So those two
folders are overlays.
