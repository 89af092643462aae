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

**Left to try.** A small MTU on the veth pair alone would narrow the gap for most nodes. To close it, the gateway would also have to acknowledge nothing, after a destination's end, before that destination has.

**Test.** `TestALargeWriteToAServerThatHasClosedFailsOrFailsItsTask` is expected to fail. With the first try it said that the bug was gone, in 5 runs of 5 on both paths.
Its server is on the loopback, where the node's own send buffer is large too, so it does not notice a smaller MTU alone.
