# Closed connections kept their seats

**Found by** an independent test.

**How it showed.** A task made 1,500 calls in turn, and closed each, to a server that never closed. After 1,024 it reached no server.

**Cause.** A close and a half-close both send a FIN, so the gateway waited for the server for ever.

**Fix.** A container's kernel now forgets a closed socket after 1 s, and the gateway probes each half-closed connection once a second. While such a seat may come free, a new call waits, and is not refused. A time limit would have cut off tasks that half-close and wait for a reply.

**Tests.** `TestAClosedConnectionLeavesItsSeatThoughItsServerNeverCloses`, `TestACallWaitsForASeatWhoseConnectionMayBeClosed`.
