# A disk that was full, or put back, gave a success

**Found by** the independent test of the node, where a task got `ENOSPC`, went on, and succeeded with 0.3 of 12 MB. That a snapshot which is put back under a running
container could do the same was known.

**Cause.** A command writes to scratch space unseen. The disk's room was only polled to decide what to lend, and the agent's own writes went on in the blocks that ext4 keeps
for root. Each container was stamped once a minute, and only by an agent.

**Fix.** The disk is stamped and its room is read at each step, by the agent or else the keeper, and at each start and exit. A fault is noted in the run folder, so it counts
after the disk is mended too. No container that began before it succeeds. A stamp appends a byte, since setting a length would hide a snapshot put back just before.

A first version noted one fault twice, from two goroutines, and failed a container that began between them. Stamps in one process now take turns.

**Still open.** A fault that begins and ends between two stamps: 100 ms, or as long as neither agent nor keeper runs. The disk is then just as if the command had cut its own file,
and the kernel counts no `ENOSPC`. Failing every container after such a gap would break the promise that they survive a restart of both.

**Cost.** A few system calls ten times a second while there are containers. A full disk ends all of a node's containers, also those that wrote nothing.

**Tests.** `stamp_test.go` in `internal/node/daemon`, which has the open case too, and `TestASealTakesEveryPartOfItsProof`.
