# Keep-alives were the gateway's, and not the task's

**Found by** the independent test of the clients.

**How it showed.** A cut of 170 s reset a connection that had no keep-alives. One that asked to fail after 5 s did so after 151.

**Cause.** Go turns keep-alives on by default. The gateway's own end answered the task's.

**Fix.** Once a second, the gateway looks whether a container has probed a silent connection, and if so probes the destination. While that does not answer, the container gets no answer either.

The first try dropped the container's probes with a socket filter. That passed in the test's own process, which is root, but Linux 7.3 does not let the gateway's user filter a TCP socket. It now sets `IP_MINTTL`.

**Cost.** Two `getsockopt` calls a second for each connection. A dead server is found one idle time, and about 3 s, later than on the node. `TCP_USER_TIMEOUT` still does not cover bytes that the gateway has acknowledged.

**Tests.** `TestATasksKeepAlivesFindThatItsServerIsGone`, `TestAConnectionOutlastsACutThatItsKeepAlivesAllow`, `TestTheGatewayHasNoKeepAlivesOfItsOwn`, `TestATaskWhoseKeepAlivesGoUnansweredGivesUpAndEnds`.

## A loss that the fix caused

The independent test of the fix sent 1 MB after a cut that keep-alives had outlasted, and closed. The server got 120 kB, and the task succeeded. After a cut the gateway probes the task's end.
Once the task's kernel had forgotten its closed socket, a probe drew a reset, which passed for the task's own abort. A connection that has been probed so is now never taken for abandoned.
`TestAnUploadAfterACutThatKeepAlivesOutlastedArrivesWhole` shows it.

## A task's user timeout

This is the known issue `user-timeout-ends-at-the-gateway`. No fix was built. That option sends nothing, so the gateway can't learn it. The task's own timer runs only for bytes that are not acknowledged, and the hub's kernel acknowledges each as it comes.
