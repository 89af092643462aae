# A task's output was dirty in the agent's name

**Found by** the independent test of the fixes.

**How it showed.** A task printed 2.5 GiB, on a node of 4 GiB whose disk takes 125 MiB a second. After 4 s there were 670 MiB of dirty pages, and a service waited 3.5 s for its memory.

**Cause.** The agent copies output at up to 512 MiB a second, and only started the writing. Those pages are not charged to batch, so [its bound](dirty-pages-kept-a-service-from-its-memory.md) missed them.

**Fix.** At each 8 MiB of a stream, the copy waits until the last 8 are on the disk. That wait takes the kernel's one report of a failure, so a failure now ends the task as lost output.
In the same case, once, the node never had 100 MiB dirty.

**Cost.** Long output goes at the disk's speed on every node. One goroutine copies for all containers, so the others' lines wait meanwhile.

**Left.** The bound is for each stream. From the code, a checkpoint's restore, inputs, and copies to a store in a folder are still outside any bound.

**Test.** `TestAStreamIsCopiedNoFasterThanItsDiskTakesIt`, which needs Linux 6.5.
