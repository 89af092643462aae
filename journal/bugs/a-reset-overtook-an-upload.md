# A reset overtook an acknowledged upload

**Found by** the independent test of the clients.

**How it showed.** A task sent 200 kB over TLS, waited for every acknowledgement, closed and exited 0. 10 of 15 uploads were cut.

**Cause.** Its session tickets were unread, so its close was a reset. The gateway passed that on at once, and dropped what it held. A server's write to a task that had closed cleanly did the same.

**Fix.** The bytes stay owed until the destination has them, and the reset follows. What the destination sends meanwhile is thrown away, so that it goes on reading.

On the wire, that reset is the same as one from `SO_LINGER` 0. Giving up on any destination that pauses for 1 s would still have lost data. So that holds only where the destination has sent nothing, since nothing can then be unread.

**Cost.** A task that aborts an upload to a server that has spoken, and has stopped reading, keeps its room for up to 6 minutes.

**Tests.** `TestAnUploadArrivesThoughItsSenderClosedWithAGreetingUnread`, `TestAnUploadArrivesThoughItsServerFirstWritesToASenderThatHasClosed`.
