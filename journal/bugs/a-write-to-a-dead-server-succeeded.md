# A write long after a dead server's reset succeeded

**Found by** the independent test of the node.

**How it showed.** A server was killed. Its task wrote a line, which drew a reset, wrote its result 3 s later, and exited 0. On the node, that second write fails with `EPIPE`.

**Cause.** The download had ended with the server's FIN, so nothing watched the node's socket. The upload learned of the reset only from the next write, which the task had been told had succeeded.

**Fix.** Once the task has all of the reply and its end, the gateway waits for the node's socket to close. If the upload has not ended by then, it resets the task. The reply stays readable, as it does on the node.

| Not taken | Why |
| --- | --- |
| Reset the task from the look for an acknowledgement | It misses a reset that no write drew |
| Look at each such connection ten times a second | A pool can hold a thousand whose server has closed. The kernel wakes a reader for a reset |

**Cost.** A `getsockopt` or two for each connection.

**Left.** A server that writes to a task which has closed can still have one more write succeed. That loses nothing that a task has sent.

**Tests.** `TestAResetThatFollowsAServersEndReachesTheTaskBeforeItsNextWrite`, `TestAnUploadGoesOnAfterItsServersEnd`.
