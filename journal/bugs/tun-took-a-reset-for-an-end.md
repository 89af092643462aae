# With `network: tun`, a reset passed for an end

**Found by** the independent test of the clients.

**How it showed.** 24 of 2,000 aborted uploads ended cleanly at their server.

**Cause.** gVisor reports a reset once. If the download's write took that, the upload read an ordinary end.

**Fix.** On a connection that was reset, an end counts only if the stack has acknowledged a FIN.

**Tests.** `TestAResetThatAWriteHasSeenIsNoEndToARead`.
