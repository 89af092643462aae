# A host that was down seemed to refuse

This was the known issue `down-host-seems-to-refuse`.

**Found by** someone who is not on record. It was listed among the known issues, and [later given a test](listed-bugs-had-no-test.md).

**How it showed.** A task that called a host which was down got "Connection refused". On the node that is "No route to host".

**Cause.** The gateway answered every call that it could not make with a reset.

**Fix.** If its own call finds no route, it answers as a router does, with ICMP's "host unreachable". If that call times out it says nothing, so the task's own patience decides.
An address that batch may not reach is still refused, and so is one for which the node has no route at all.

**Test.** `TestAHostThatIsDownDoesNotPassForOneThatRefuses` now runs real containers, over IPv4 and IPv6.
