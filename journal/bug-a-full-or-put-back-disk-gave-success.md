# A disk that was full, or put back, gave a success

**Found by** the independent test of the node, where a task got `ENOSPC`, went on, and succeeded with 0.3 of 12 MB. That a snapshot which is put back under a running
container could do the same was known.

**Cause.** A command writes to scratch space unseen. The disk's room was only polled to decide what to lend, and the agent's own writes went on in the blocks that ext4 keeps
for root. Each container was stamped once a minute, and only by an agent.

**Fix.** The disk is stamped and its room is read at each step, by the agent and its stamper, and at each start and exit. A fault is noted in the run folder, so it counts
after the disk is mended too. No container that began before it succeeds. A stamp appends a byte, since setting a length would hide a snapshot put back just before.

A first version noted one fault twice, from two goroutines, and failed a container that began between them. Stamps in one process now take turns.

**A gap of any length.** While neither agent nor keeper ran, nothing stamped, and that is just when an operator clears a disk or puts a snapshot back. Failing every container after
such a gap would break the promise that they survive a restart of both. So a third process, the stamper, has taken over the keeper's part, and stays for as long as there are containers.
It and the agent hold a FIFO open. An agent that can't join that has no proof, and no container that was there succeeds.

**Still open.** A fault that begins and ends between two stamps: 100 ms, or while both are paused. No look at the disk can find it afterwards. After a snapshot is put back, every byte
and inode is as it was before a write, which is also how a command that wrote nothing leaves them, and the kernel keeps no count of refused writes. Only something on the path of each write could tell:

| Design | Why not |
| --- | --- |
| Count each container's `ENOSPC` at the tracepoint `sys_exit` | It puts every system call on the machine, the services' too, on the slow path. It can't tell the node's disk from `/dev/full` or the container's own `/dev/shm`, so those tasks would run again without end. It sees no snapshot |
| `fanotify` | It reports no refused write, and nothing that a file system's own rollback does |
| A file system of its own for each container, in a file | A refused write would stick as an error, but each start needs a `mkfs` and a loop device, and a snapshot under it is still unseen without checksums of every block |
| Reserve each container's scratch space | 10 GiB for each, and no snapshot is seen |
| FUSE | Its daemon would be every container's lifeline, and would copy every byte |

None of these was built. In the open case of a full disk, the command was itself told `ENOSPC`, and chose to exit 0.

**Cost.** A few system calls ten times a second while there are containers, and one more small process. A full disk ends all of a node's containers, also those that wrote nothing.

**Tests.** `stamp_test.go` in `internal/node/daemon`, which has the open case too, and `TestASealTakesEveryPartOfItsProof`.
