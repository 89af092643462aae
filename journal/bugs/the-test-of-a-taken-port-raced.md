# The test of a taken port raced twice

**Found by** CI, where `TestATaskWhosePortWasTakenHasItsNetworkAndThenThePortAgain` failed.

**How it showed.** The port was not reached again within a minute. In 98 more runs on crowded cores that did not repeat, but in 6 the task's own call was refused.

**Cause.** The test let the task call before the new gateway had taken over, and a takeover resets every socket. The first failure is explained only by reading. The test dialled a free ephemeral port
from the node itself, every 2 ms. Now and then such a dial draws that port and connects to itself, and its `TIME_WAIT` then keeps the gateway from binding for 60 s.

**Fix.** The test waits until the new gateway has the task's other port, and dials from the far machine. A task that is left with no network, or without its port, fails it as before.

**Tests.** The same.
