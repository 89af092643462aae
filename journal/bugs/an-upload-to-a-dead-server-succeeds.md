# A large write to a dead server succeeds

This is the known issue `upload-to-a-dead-server-succeeds`.

**Found by** the independent test of [the fix for the second such write](a-write-to-a-dead-server-succeeded.md). It is older than that fix.

**How it showed.** A server was killed. Its task sent 1 MB 3 s later, closed, and exited 0, in 25 runs of 25 on both paths. On the node that write fails with `EPIPE`.

**Cause.** A dead server sends its end, and a reset only in answer to a write. So on any network the first write succeeds if it need not wait for room. Linux sizes a new send buffer by the segment,
and a container's links have an MTU of 65,520. So a task's first write may be over 1 MB, where the node's is under 100 kB.

The first guess was that the gateway's buffers took it, and that `endUnheard` should count it. But the task's own kernel has room for it all, whatever the gateway reads or acknowledges.

**Tries,** on the real programs with `network: private`. The server was behind a link with an MTU of 1,500. These are the writes that succeeded, of 10:

| | 30 kB | 100 kB | 300 kB | 1 MB | 3 MB |
| --- | --- | --- | --- | --- | --- |
| On the node | 10 | 0 | 0 | 0 | 0 |
| In a task | 10 | 10 | 10 | 10 | 0 |
| With a `tcp_notsent_lowat` of 64 KiB in its namespace | 10 | 10 | 0 | 0 | 0 |
| With an MTU of 1,500 | 10 | 10 | 1 | 0 | 0 |

| Try | Why it was not kept |
| --- | --- |
| Fail the exit if a reset leaves over 16 KiB undelivered | It catches the loss, but Python's `xmlrpc.client` ended as `node_fault` too. That writes a call to a pooled connection that the server has closed, reads the end, and calls again on a new one. Reading an end sends no packet, so the gateway sees the same from both programs |
| `tcp_notsent_lowat` | It holds for the container's loopback too. A program that writes 1 MB to itself and then reads it hung, which it does not on the node. And 100 kB is still lost |
| An MTU of 1,500 | It only lowers the size, since the gateway's window and the node's send buffer come on top of the task's. Both of those programs passed. Uploads on `tun` fell from 0.52, 0.68 and 0.71 Gbit/s to 0.39, 0.42 and 0.31 |

The small MTU did not slow `private`: 2.0, 4.0 and 4.3 Gbit/s became 5.4, 6.2 and 6.2. All these speeds are rough, from one core of a busy machine.

## A fix that was taken back

A small MTU on the veth pair alone was tried next. It was not enough: 300 kB still succeeded 34 times of 40, and 1 MB 11 times. The hub acknowledges at once, so the task's buffer empties and grows before the reset is back.

So the fix had two parts.

- **Small segments.** The veth pair has an MTU of 1,500. The tun device keeps its own, and the stack's SYN asks for small segments. The device now takes many of those in one packet, which is what the earlier try lacked.
- **Doubt.** Before the gateway passes on a destination's end, it narrows its own end of the connection. That takes a packet or two, and drops the rest until the destination has acknowledged something, has reset, or has been silent for 5 s.

These are the writes that succeeded, of 40, from Python under a real agent. Half of the connections had carried a small request first.

| | 45 kB | 60 kB | 80 kB | 130 kB | 160 kB | 1 MB |
| --- | --- | --- | --- | --- | --- | --- |
| On the node, with `cubic` | 40 | 0 | 0 | 0 | 0 | 0 |
| On the node, with `bbr` | 40 | 40 | 0 | 0 | 0 | 0 |
| In a task, before | 40 | 40 | 40 | 40 | 40 | 40 |
| With `private` | 40 | 40 | 1 | 0 | 0 | 0 |
| With `tun` | 40 | 40 | 3 | 2 | 0 | 0 |

A connection that has carried an upload has a larger buffer, on the node too. After 200 kB, a write of 300 kB succeeded on the node and with `private`, and 1 MB failed. After 5 MB, 1 MB succeeded on both, and 3 MB only in the task.

| Not kept | Why |
| --- | --- |
| Drop the hub's acknowledgements by a rule of its firewall | That would match the node exactly, but can't tell them from the answers to keep-alives. It was not built |
| Narrow the buffer, and go on reading it | Each read made room for another packet. On `tun`, 130 kB succeeded 11 times of 20 |
| Narrow the stack's own buffer, as the hub's is | Three tests of ports hung on `tun`. The stack counts segments that are out of order against that buffer, and probably held one for ever. A filter before the stack does it now |

**Cost.** A task that sends more than about 14 kB to a peer which has closed its own half waits 0.2 s once, or up to 0.5 s on `tun`, to send again what was dropped. That connection's buffer in the hub no longer grows.
One upload from Python on three cores ran at a median of 29 Gbit/s before and 27 after with `private`, which is within the noise, and at 3.2 and 2.5 with `tun`. Downloads did not change. `TestTheSpeedOfEachPath` is the benchmark.

**Why it was taken back.** The independent test of that fix lost bytes with it, to a peer that was alive. A task wrote 10 kB to `nc -N`, left its greeting unread, closed within 0.2 s, and exited 0. Only 7 kB arrived, or 3 with `tun`. A task's reply to such a caller
was cut likewise. A close with anything unread sends a reset, and throws away what the kernel was to send again. On the node those bytes had all gone in the first flight. With `tun`, writes in a burst also stalled for 7 s.

Any design that drops a task's segments has that fault, since the gateway can't tell a dead peer from a half-closed one before it has written to it. That loss is worse than this bug, in which the peer is dead and no network would promise the bytes.

**Test.** `TestALargeWriteToAServerThatHasClosedFailsOrFailsItsTask` is expected to fail. Its server is on the loopback, where the node's own send buffer is large too, so it does not notice a smaller MTU alone.
