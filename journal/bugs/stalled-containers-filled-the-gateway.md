# A few containers could fill the gateway

**Found by** arithmetic, after one container's buffers had been bounded.

**Cause.** Each container had a bound, and their sum had none.

**Fix.** The gateway measures what the buffers hold, ten times a second, while they could hold over 96 MiB. Past that none grows. Past 224 MiB the container with the most stalled connections
has them all reset. Its report says so first, so it can't succeed with bytes that were acknowledged and dropped. It goes by stalled connections and not by bytes, or one honest download with a large window would go first.

| Not chosen | Why |
| --- | --- |
| Set aside each connection's worst case | A node would have about 1,100 connections in all, though most hold nothing |
| One allowance of large buffers for all | Idle connections would take it, and slow every transfer |

With three containers that each stall 1,000 downloads, a real gateway's sockets then held 145 MiB, and a fourth container's calls went through.

**Cost.** Such a container runs again. With `network: tun`, about 500 stalled uploads of one container are enough. The looks take up to a tenth of the gateway's time.

**Still open.** A container with up to 64 stalled connections is never reset, since a squeezed task has as many. Some dozens of those can still fill the gateway. [Datagrams](waiting-datagrams-filled-the-gateway.md) came later.

**Tests.** `TestStalledContainersLeaveRoomInTheirGateway` used to add up the bounds, and now runs the gauge. `TestSeveralContainersStalledConnectionsLeaveTheGatewayToOthers` is on a kernel, with `SUBLET_TEST_STALLS`.

## The bound resets a load that fitted

The independent test of this fix had six tasks each leave 200 downloads unread for 4 s. Two were reset, and ran again, though 0.4.0 finished all.
With a bound of 384 MiB none was reset in three runs. But the kernel's test above then failed on both paths, and on `tun` the gateway held 476 of its 512 MiB. So the bound stays, and the bug is open.
`TestStalledConnectionsThatFitInTheGatewayAreNotReset` is expected to fail.

## Many containers that each stall a few

This is the known issue `many-stallers-fill-a-gateway`. On a real kernel with cgroup v1, 48 containers each left 64 downloads unread. The gateway's sockets reached their own cap of 256 MiB at 16 containers, or 24 with `tun`.
It held 361 and 453 MiB at the end, and did not die. All 48 finished, and another task made 108 connections in under 5 s. On cgroup v2 sockets have no cap of their own, and that was not measured.

I tried resetting any container that has a stalled connection, most first, while the gauge is past 320 MiB. With 32 containers, three that would have finished ran again, and the sockets stayed at their cap on both paths.
A bound below that cap would reset from about the ninth container on. So the try was taken out.
