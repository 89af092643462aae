# A pod could use up its link's tables of filters

**Found by** [a check of the kernel's source](../designs/a-new-users-check.md). It was not reproduced, since no kernel at hand is old enough.

**Cause.** Each destination's filter had a priority of its own, and `cls_u32` makes a table for each priority. Until November 2024 it never freed a table's number. The 2,048th failed, and the pod stopped yielding the network.

**Fix.** All filters have one priority, and are removed by their handles. The version of IP is a key, since a priority has one protocol.

**Cost.** One more key for each filter. It was not timed.

**Test.** `TestDestinationsComeAndGoInOneTable` counts the tables, so it fails without the fix on any kernel.
