# A port that was taken cost a task its whole network

**Found by** the independent test of the clients.

**How it showed.** After a gateway's death on a node with many outgoing calls, 6 of 10 tasks with ports reached nothing.

**Cause.** Only the gateway held the ports. If one could not be opened again, the container was given to no gateway.

**Fix.** The agent keeps the listeners too, and gives the same ones to the next gateway. For a container that it has adopted, it gives unbound sockets, and the gateway binds each once its port is free.

The first try had the gateway make those sockets, but their filter needs root.

**Tests.** `TestAPortIsNeverFreeBetweenTwoGateways`, `TestATaskWhosePortWasTakenHasItsNetworkAndThenThePortAgain`.
