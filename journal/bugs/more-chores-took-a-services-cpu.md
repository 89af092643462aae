# Measuring scratch space and removing old logs took a service's CPU

**Found by** a reading of the code, after [the same mistake in deleting](deleting-scratch-slowed-services.md). No service was seen to miss its target for it.

**Cause.** A count walked up to 200,000 files of each container with no rest, and a log of up to 10 GiB went in one call.

**Fix.** Both now rest as the agent's other work for batch does. The time until the next count goes by the work alone: twenty times a count's rests would have been a quarter of an hour.
The count that chooses whom to evict from a short disk takes no rest, since the services need that room.

**Cost.** On a full node, a container that is over its bound on scratch space is found later. The disk's reserve does not depend on that.

**Tests.** `TestACountRestsForTheServicesAndIsNoRarerForThat`, `TestRemovingALogRestsForTheServices`.
