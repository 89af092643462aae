# Flaky tests, and a reading against the libraries

## The port that was taken

CI failed once with `bind: address already in use`. The test had found a free port by listening on it and letting go.

| suspect | evidence |
| --- | --- |
| Two picks of one test | No: its three ports differed |
| Another test's server | Unlikely: two seconds later the port refused connections, and did so for a minute |
| An outgoing connection | Not for this port, which was below the ephemeral range. Four other places did pick inside it |
| A child that a parallel test forked during the probe | Possible. It keeps the listener until its exec. With three goroutines forking on two cores, 66 of 240,039 ports were still taken after their close, for up to 20 ms |

The log can't tell a fork from another test's probe at that instant, so the fix had to cover all four.

| option | verdict |
| --- | --- |
| Try again on failure | It would be in every test and in `bench`, and a restarted member must keep its port |
| Pass the listener to the child | A killed member's port must refuse connections, since elections go by that |
| A loopback address for each process | Not on macOS, and no help within one test binary |
| Hold a socket that is bound and never listens (chosen) | Nobody else is given the port, callers are refused, and a fork copies nothing that listens |

## The other flakes

The suite was run over and over at a load of 60 to 110 on 32 cores, also with `-race`, on two cores without root, and in a
new Debian with nothing installed. All but the last were the product's.

| symptom | cause | fix |
| --- | --- | --- |
| Under QEMU, the agent never got a grant | A keeper that took over 2 s to start was killed, and its death was taken for the next one's failure | Each slow start doubles the time allowed |
| 200 dials for 160 | A broker planned moves each second without counting the agents on their way. With slow handshakes it moved 80 of 80 for 40 | They count |
| `node_lost` in the manual's restarts of an agent | A stopping agent did not wait for starts that it had admitted. This is inferred: the log does not show where they stood | It waits up to 5 s |
| A real bench finished no container | Its service and every start stood still for 2.6 s. That fits a starved waiter holding the kernel's cgroup lock, which the audit caught at the same time | See [audit.md](audit.md) |
| Sleeping containers were evicted for CPU on an idle node | Each container that ended counted as a whole core for a step, so twenty tiny tasks a second seemed to fill two cores | It counts by its memory |
| `another change of members is under way`, with only one | The client had tried again while its first call was still unwinding | The second waits |
| `explain node` named two limits, a moment apart | In its first second a node said that it offered all that was idle, and offered nothing | It says `new_service` |
| A count of allocations, only with `-race` | The detector moves buffers to the heap | Not counted there |

## Against the libraries

| library | what was checked | found |
| --- | --- | --- |
| hashicorp/raft 1.7.3 | Deadlines and sizes of appends, what it does with a request after the call, snapshots, futures | **An append of up to 256 entries gets 2 s, whatever its size.** A member 24 MiB behind on an 8 MiB/s link never caught up. An append now carries 2 MiB, or one larger entry, which can still be too slow below 8 MiB/s |
| containerd 2.4 client | Leases, errors, the length of an overlay's options, retries | **Its death during a pull failed the task for good.** It is now the node's fault, so the task runs again. If it is away before the first write, the client waits for it, for up to the pull's 10 minutes |
| go-seccomp-bpf 1.6 | Its assembler | It lets wrong arguments through: see [real-host.md](real-host.md) |
| Connect 1.21 | Closing a live stream, bounds on messages, compression | Nothing |
| client-go | Paging and versions of lists, conflicts, names of Nodes | Nothing. This was read against the API's documented behaviour, not its source |

Left as they are: a pull that a registry fails is not tried again, as a kubelet's would be; and a private image that is on a
node needs no login. Both are in [the manual](../docs/node.md).

## As a newcomer

- There were two ways to call whichever server works, one of which waited 8 s for a frozen one. One is left.
- One function of the product was used only by tests, and has moved to them. `deadcode` finds no other.
- Of the runs of six lines that occur twice outside tests, imports and generated code, one is logic: the scheduler and the
  Kubernetes adapter each give a task up after five nodes have disallowed it. It is four lines on different types, and stays.
- Every setting of the servers and the agent was read. None was removed.

## Stored formats

Each of these has a version, a sample under `testdata`, and a test that opens it: the ledger's entries, snapshots, backups and
folder; the policy; the scheduler's queue; the authority's database; a node's records, marks, logs, site, watch, status, lending
history and list of pods; histories, summaries and the audit's records. The adapter's cursor has a version, and its sample is in the
test. Certificates are PEM, and a list of revoked serials is one to a line; neither has a version of Sublet's.

The ledger's format 1 gained fields for a pool's total, a broker's last tick and lost nodes. Nothing had been released, so it
kept its number. After a release, such a field needs a new one.

## From a fresh clone

As `nobody`, on two busy cores with empty caches, the README's demo took 4 minutes 19 s, of which three went to
downloading and compiling. `go test ./...` took 5 minutes 48 s, and showed the flake of the 200 dials.

## Kubernetes on the final code

`.ci/kube` passed whole at ee91850. At 9d2c0d1 its two kubelet tests timed out, and they were not run again. The host's load was 90 to
210, each emulated guest spent about three of its four cores on itself, and its agent lent no CPU. One test had found no service evicted, and
waited in vain for its control's eviction. The other never saw batch fill the machine again. The load is the likely cause, but the
changes to lending between the two commits are not ruled out.
