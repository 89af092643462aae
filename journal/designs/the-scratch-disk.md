# Batch gets a file system of its own

**Problem.** Three bugs came from batch's files being on a disk that others use too.

- Another program's `fallocate` could [fill it between two heartbeats](../bugs/a-full-or-put-back-disk-gave-success.md). A task that ignored `ENOSPC` then succeeded with a cut file.
- The guard against that on XFS was a guess from its counters, and [killed batch for nothing](../bugs/xfs-turnover-kills-batch.md).
- On cgroup v1 the kernel bounds dirty pages only for a device. So [one long copy](../bugs/one-copy-passed-the-dirty-bound.md) passed the bound, and a service waited 5 s.

**The rule.** Unless the state folder has a file system to itself, scratch space is on an ext4 in a file whose blocks were all set aside. That exists only while there are containers.
On cgroup v1 its device has the bound on dirty pages as its `max_bytes`, with `strict_limit`.

## What kind of image

| Option | Result |
| --- | --- |
| A sparse file as large as the disk, with discards | Not built. It needs no size and takes no room ahead, and a full disk becomes a failed write-back, which the heartbeats see. But a write with `O_DIRECT` is refused to its caller alone, and the kernel keeps no count of that. The wrong answer would stay, unless `O_DIRECT` were refused |
| A file that grows ahead of its writers | Not built. Ext4 can't shrink while it is mounted, so one filler would keep the services' disk full. Late growth would end all containers |
| A file of fixed size that lasts across boots, with the logs on it | Not built. Kept outputs would still be links. But it needs a check after each crash, a migration, and its room while the node is idle |
| A file of fixed size with no name, made for the first container (chosen) | `mke2fs` took 6 ms for 3 GiB. No crash leaves an image to check, and one that fails a write is thrown away. A named output is now copied at its exit |

It keeps a journal, though nothing is ever replayed: without one, ext4 passes over inodes that were freed in the last seconds, one by one. It is mounted with `nobarrier`, so a task's `fsync` flushes nothing of the services'.

## Where it is mounted

| Option | Result |
| --- | --- |
| In the machine's namespace | Not built. `kill -9` and `rm -rf` would leave the mount and its room behind, an agent in a new mount namespace would not find it, and it would cover the folders of containers that an earlier release started |
| By each launcher, from the device | Not built. A second mount takes a lock that the agent's `syncfs` holds for as long as it writes |
| In a namespace with no process, which the agent and the disk watchdog hold open (chosen) | The agent moves a copy of each container's folder into that container's namespace. The next agent finds the disk through the watchdog. If both were gone, no container could have succeeded anyway |

Each container keeps an empty folder in `state-dir`. That is its mount point, and after a boot it still says that an image is to be released.
A container that an earlier release started has its files in that folder, and runs on there. Its watchdog is replaced when the disk is made.

A limit in `/sys/class/bdi` stays with a loop device after its file has gone. So the agent adds devices of its own, from number 7400, and removes those that are idle.

## Dirty pages

A task read a file of 2 GiB and then copied it with `shutil.copyfile`. The node had 4 GiB and 3 cores, on Linux 7.3 with cgroup v1, and a service had requested 3,600 MiB. The disk was a loop device over a FUSE file that took 125 MiB a second.
This is the most that batch had dirty, in each run.

| The copy goes to | 0.5.0 | Now | The service's wait for 3,500 MiB, now, in one run |
| --- | --- | --- | --- |
| Scratch space | 1,042 and 848 MiB | 378, 397 and 349 MiB | 1.1 s |
| A `shared` folder | Not run. It took the same path | 512, 455, 443 and 496 MiB | 2 ms |

A `shared` folder may be on the services' device, where a limit would make their writes wait behind batch's. To refuse such folders, or to lend only unrequested memory beside them, would stop nodes that work today.
So the lowering of a writer's memory limit stays, for every disk but the scratch disk. It lost the race against the writer because it rested 5 ms after each 8 MiB of clean cache. It now rests only once that is gone.
No test shows this, since it is a matter of speed.

On cgroup v2 nothing changes. There the device's limit would apply to each cgroup's own share, and that was not measured.

## What failed on the way

- The file was set aside both before and after `mke2fs`, which may punch holes. XFS wants the whole size free again for the second call. Now there is only the second.
- Ext4 holds back 2% of its blocks, up to 16 MiB. Allowing 16 on every size gave a small disk more room than was asked for.
- The copy of a named output filled in holes, and looked at no room. One task whose file had 1 MiB of data and was 700 MiB long got its neighbour killed 15 times in 15 s. The copy now keeps holes, and stops short of the reserve.
- With an inode for each 16 KiB, three tasks of 100,000 files did not fit a scratch disk of 2 GiB. Up to 16 GiB, each block now has one.

**Cost.** The room is taken from the disk while there is batch, and there is a second `disk-reserve` inside. A shortage of the disk beneath ends all containers, where it once ended the largest. The scratch disk has no project quotas.

**Left.** In a `shared` folder, or on a disk of the state folder's own, a long call still passes the bound by a part of its clean cache, and without limit while no agent runs, and a stall of the agent can still get a writer killed at its lowered limit.

**Tests.** `volume_test.go` in `internal/node/daemon`, `TestADiskThatGoesFromRoomyToFullAndBackBetweenTwoHeartbeatsCutsNoFile`, `TestOneLongWriteToScratchSpaceKeepsToTheBoundOnDirtyPagesWhileNoAgentSteps`.
