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

**A writer that clears up at once.** A disk is under 4 MiB only for the moment before a program that filled it removes its file, so the stamps nearly always missed that. An agent would have given
up its batch at `disk-reserve` on the way, but a stamper alone did not. Each stamp now asks for half of that reserve, 1 GiB by default, which takes over 10 GiB a second to write unseen.
A first version also cost an evicted task its log and its checkpoint, so a disk that was only low now counts against exits alone.
And a gap of over 20 s between stamps is itself a fault, so that a pause of both can't make the window as long as it likes.

**Still open.** Two faults that begin and end between two stamps, which are 100 ms apart, or up to 20 s while both are paused.

- *Another program's `fallocate` takes the whole disk, and gives it back.* On an ext4 of 1 GiB, both together took 5 ms. I compared every file of `/sys/fs/ext4/DEV`, and the statistics in `/proc/fs/ext4/DEV` and
  `/proc/fs/jbd2`, across that, and across five refused writes, on Linux 6.18. Only the hits and misses of the extent cache moved. `sra_exceeded_retry_limit` stayed at 0. XFS and Btrfs were not tried.
- *A snapshot is taken and put back.* Every byte, inode and time is then as it was before a write. So it is for a command that never made the write, whose success is right. No look at the disk can tell
  the two apart, whatever was put there before or after: a proof would have to change between the snapshot and the write, and either may come at any moment.

Only something on the path of each write could tell:

| Design | Why not |
| --- | --- |
| Count each container's `ENOSPC` at the tracepoint `sys_exit` | It puts every system call on the machine, the services' too, on the slow path. It can't tell the node's disk from `/dev/full` or the container's own `/dev/shm`, so those tasks would run again without end. It sees no snapshot |
| `fanotify` | It reports no refused write, and nothing that a file system's own rollback does |
| Let queued `fanotify` events keep removed files, so that the disk is still full at the next stamp | It would keep the services' disk full too, and a truncation frees the blocks anyway |
| Compare the kernel's count of dirtied pages with the room at the last stamp | `fallocate` dirties none, and the count is of all disks |
| A file system of its own for each container, in a file | A refused write would stick as an error, but each start needs a `mkfs` and a loop device, and a snapshot under it is still unseen without checksums of every block |
| Reserve each container's scratch space | 10 GiB for each, and no snapshot is seen |
| FUSE | Its daemon would be every container's lifeline, and would copy every byte |

A second attempt looked for a record that the kernel keeps by itself. On Linux 6.18 a write to an ext4 was refused while another file held all the room, which was then given back.

| Record | Afterwards |
| --- | --- |
| `syncfs`, on a file that was opened before | No error. It reports failed writeback, and a refused `write` never gets that far |
| `FAN_FS_ERROR` | No event |
| The file system's id, and the mount's | The same. They would show a disk that was mounted anew, which the stamps already do |
| `syncfs` of an ext4 of the container's own, in a sparse file on that disk | `ENOSPC`, though the room was back. Making and mounting it took 48 ms and 4 MiB |

So a proof does exist for the full disk, and it is the last row. It was tried by hand only. In the product it needs `mkfs.ext4` and a loop device on every node, a copy of each named output where there is now a link,
and mounts that outlive the agent. All of batch's writes would pass through the loop device's kernel threads and a second file cache, which the promise to services would have to be shown for anew.
For the snapshot none exists short of a checksum of each write: all that the kernel keeps in memory is as it would be had the command cut its own file.

A third attempt asked whether that proof, or a smaller one, could be made safe. These were judged on paper.

| Design | Why not |
| --- | --- |
| The file system in a file | A full disk then fails writes of its journal too, so it aborts, and the checkpoint of a task that was only evicted goes with it. `scratch` becomes an error that the command sees, in place of `over_disk`, which is a new way to exit 0 with a cut file. A mount must outlive the agent and be found by the next, also in another mount namespace. And the loop device's threads would write for throttled batch, under locks that the services need |
| A project quota | It bounds what a folder takes, and reserves nothing. The other program takes the free blocks all the same |
| Preallocation | Blocks belong to a file, and nobody knows which files the command will write, or how long. Giving up a ballast needs the very look that comes too late |
| The kernel's count of failed writes, [as the stamps now read it](a-failed-write-gave-zeros.md) | It counts write-back. A refused `write` never gets that far, as `syncfs` showed |
| `fanotify` on the whole file system, to hear of the `fallocate` | One that fails after it has taken every block sends no event, and no event says how much was free |

The first would trade a fault that needs another program's `fallocate`, and a command that ignores `ENOSPC`, for new ones on every start. None of them sees a snapshot.

A fourth attempt ran the last row, on an ext4 of 1 GiB under Linux 7.3. A watcher in Python read the disk's room at each `FAN_MODIFY`, while another process took the room with `fallocate` and
gave it back at once. It saw the disk low in 2 of 200 trials where the call fitted, and in none of 200 where the call failed. So a look at each event does not close the gap either.

A fifth attempt looked again for a record that outlasts the fault, on three file systems of 2 GiB under Linux 7.3. A file took all but 1 MiB with `fallocate`, and was truncated.

| Record | Afterwards |
| --- | --- |
| **XFS: `extent_alloc` in `/sys/fs/xfs/DEV/stats/stats`** | 495,844 blocks taken, and as many freed: all 1,937 MiB of the room. The counts only rise |
| Ext4: the free blocks in `mb_groups` | 30,565 of 498,132, since freed blocks wait for the journal. One `fsync` by any program put it back to 498,132 |
| Ext4: `reqs` in `mb_stats`, which must be switched on | 230 requests, and no count of blocks. One may be of 128 MiB, and writing back 500 files of 8 KiB made 502 in 17 ms. So that would pass for 63 GiB, and end all batch |
| Btrfs: `allocation/data/bytes_reserved` | 1.9 GB, and 0 after one `fsync`. Its `statfs` showed 1,826 MiB free even while the file had them |
| A BPF program at the return of `ext4_should_retry_alloc`, which runs only on `ENOSPC` | Not tried: the kernel at hand refused to load a tracing program. It would tie the agent to the names of a kernel's inner functions |

**So the full disk is fixed on XFS.** Each stamp leaves the room and both counts in the run folder. The room can't have been lower than the last less what was taken since, nor than the present less what was freed.
If both are short, that is a fault. One bound alone would take the write-back or the removal of one large file for a fault. The test is `TestAnXFSThatGoesFromRoomyToFullAndBackBetweenTwoHeartbeatsIsNoticed`.
Writes that are removed before write-back move neither count, and are left to the margin as before.

None of the others is in the product. In the open case of a full disk, the command was itself told `ENOSPC`, and chose to exit 0.

**Meanwhile.** `sublet doctor` warns unless the file system holds nothing but `state-dir`. Batch is refused `fallocate`, so such a disk can't go from roomy to full between two stamps.

**Cost.** A few system calls ten times a second while there are containers, and one more small process. A full disk ends all of a node's containers, also those that wrote nothing, and so does a pause of the whole machine for 20 s.

**Tests.** `stamp_test.go` in `internal/node/daemon`, which has the open cases too, `stamp_test.go` in `scratch` and `TestASealTakesEveryPartOfItsProof`.

**Later,** [batch got a file system of its own](../designs/the-scratch-disk.md), which ended the case of the full disk.
