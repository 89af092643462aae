# Datagrams that waited could fill the gateway

**Found by** reading the code, after the gateway had begun to measure its TCP buffers.

**How it showed.** A datagram waits in the gateway while its flow waits for the node's limits, or for a slow link. In a test, 512 such flows of one container held 131 MiB, and one flow of datagrams of one byte held 134 MiB. Nothing counted that.
A burst was also cut short by the same queue: of 400 datagrams of 1,400 bytes, about 250 arrived.

**Cause.** The only bound was the stack's, which is 212 kB for each flow, and counts only payload.

**Fix.** Each datagram is taken out of the stack as it arrives, into a queue that counts its memory. A flow may hold 2 MiB and a container 8 MiB, or 512 KiB once the gateway's buffers are tight. The gauge adds that to what TCP holds.
A flow that has nothing waiting always takes one short datagram, so a flood does not cost a container its look-ups.

**Cost.** One more copy of each datagram. A round trip took about 135 µs before and after. A flow that sends more than its link takes is delayed by up to 2 MiB, where that was 212 kB.

**Left.** The kernel's buffers for answers are not in the gauge. The gateway empties those without waiting for anything, and its cgroup bounds them.

A long burst still loses datagrams. All 400 now arrive, but only about 900 of 2,000, since the tun device holds 500 packets and makes no sender wait. A longer queue there was passed over: 500 packets can already be 32 MB, which no cgroup is charged for.

**Tests.** `TestDatagramsThatWaitTakeLittleOfTheGateway`, `TestDatagramsThatWaitCountInTheirGatewayUntilTheirFlowsEnd`.
