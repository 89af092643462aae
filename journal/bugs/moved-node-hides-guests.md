# A moved node's old containers are hidden from its new scheduler

**Found by** the last independent test of the core. It cost only time.

**How it showed.** A policy moved a node that held a long task. In its new pool, an urgent task that needed a whole node was refused there 71 times in 70 s, and never got the other node, where 31 small tasks started.

**Cause.** The Go client replaces a grant's `Allocated` with its own count, which lacks other pools' containers. So the node looks empty, and each try there gives up the task's claim on another.

**Fix.** A grant says what other pools' containers hold, as `guests`, and is sent again at each such end. The client takes that off the node's free room.
Taking the larger of the two sums was passed over: the broker's lags behind the ends that the client has read, so every node would look full just after each end.

**Cost.** A new field in the API. A broker of 0.4.0 does not set it.

**Tests.** `TestAMovedNodesGrantSaysWhatItsGuestsHold`, and `TestNoTaskIsSentToTheRoomThatAnotherPoolsContainerHolds`, whose grant now has the field.
