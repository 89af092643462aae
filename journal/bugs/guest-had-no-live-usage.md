# A task on a node that changed pool showed no usage

Found by the independent test of the core.

**How it showed.** `task show` said that its node could not be asked.

**Cause.** Access went by the pool of the node.

**Fix.** It goes by the pool of each container.

**Cost.** None.

**Test.** `TestAMovedNodeNamesThePoolsOfItsGuests`.
