# One small container kept a node closed for minutes

**Found by** an independent tester, who twice saw a nearly idle node lend no CPU for 3 to 5 minutes, bound by `history`.
The planner alone shows the same, for the cause below. The tester's runs were not repeated, so they may have had another.

**Cause.** After two closings, a node delays its next rise until the CPU that this loses adds up to a price. It works out that loss from the containers that it has: so many cores for each GiB that it could admit.
Beside one container of 0.1 cores and 2 GiB or more, the loss came to little. A node of 32 cores, with 18 idle, then offered none for 94 to 280 s after each dip of 4 s.

**Fix.** A rise waits a minute at most, if under an eighth of the node's cores are requested and its offer of memory has room for two more containers.

**A wrong try.** To call a node nearly empty if it could admit more memory than it holds. That figure is also bounded by the room for pages, so a container of 16 GiB still kept a node of 128 GiB closed.

**Cost.** Such a node's offer can rise and fall about once a minute. No benchmark was run. A node that is nearly full of memory waits as before.

**Test.** `TestOneSmallContainerDoesNotKeepANodeClosedAfterDips`.
