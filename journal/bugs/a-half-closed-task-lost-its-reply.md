# A task that half-closed lost the end of its reply

**Found by** the independent test of the clients.

**How it showed.** It read 390 s late, and got a reset.

**Cause.** Once both sides had sent their end, the gateway closed its socket with bytes unsent. The kernel gives such a socket up.

**Fix.** The connection keeps its socket and its seat until the container has acknowledged all.

**Tests.** `TestTheGatewayKeepsAReplyUntilAHalfClosedTaskHasIt`.
