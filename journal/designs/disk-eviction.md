# Evicting only the container that fills a disk

**Problem.** At `disk-reserve` a node killed all of its batch. [Making the filler wait](../bugs/disk-filler-starves-node.md) spaced the kills out, but a long neighbour with no checkpoint still never finished.

| Option | Result |
| --- | --- |
| A hard project limit for each container | Not built. The command would get `EDQUOT`, and could clear up and exit with 0 and a cut file, with no trace for a stamp to find. While no agent runs, the limit would also go stale |
| Reserve `scratch` for each container at its start | Not built. It is 10 GiB, and specs ask for no disk, so a node with 100 GiB free would run ten tasks |
| Evict at a line above the reserve | Not built. It leaves the old rule untouched, but tasks that fit today would be evicted: on the finder's node, with 0.9 GiB of room, every one over 0.6 GiB |
| Evict at the reserve, and stay open until half of it is gone (chosen) | Every task that fitted still does. The filler is killed in the look that used to close the node |

The first plan was to do this only where project quotas give the counts at once. But a default ext4 has none, and a filler seldom has many files. So the same rule runs on a walk of the folders, in the
background. While that is outstanding, the node closes as soon as one more fall like the last would pass half of the reserve. A disk that fills at the 20 GiB/s for which the reserve was sized still closes it in the first look.

**Whom.** The largest is the kubelet's choice, and kills a task that wrote its data long ago. The youngest kills several small tasks before an old filler. The guard already counts at least once a minute, and
whoever made the disk short has grown since a count at which it was not. So growth picks the victim, among those that hold enough. The same figures tell whether a service took the room, and then nobody waits.

**Two fillers at once,** as in an array, were missed by the first draft, as a reading of it showed: the second could pass half of the reserve while the first one's files were being removed. The node now counts again after each further sixteenth of the reserve.

**Admission.** The node takes no work from before the kill until the room is back. Otherwise the victim's next try could start beside its old files. Placement still knows nothing of disks: that needs the
free room in each grant, and what a task held in its end.

**Measured** once each, on three cores: an ext4 on a loop device with 2.9 GiB free, no quotas, the default reserve, two neighbours of 30 s, and tasks that write 1.5 GiB with `dd`.

| | Kills of each neighbour | They finish after | Least free |
| --- | --- | --- | --- |
| 0.3.0, one filler | 2 | 41 s | 1,718 MiB |
| Now, one filler | 0 | 31 s | 1,860 MiB |
| Now, three fillers | 0 | 30 s | 1,788 MiB |

**Quotas** are read with `quotactl_fd`, and a folder's id with `FS_IOC_FSGETXATTR`, so no record changed. The owner of a file may change its project, so the bound on `scratch` still goes by a walk.
A named output is linked out of the project and keeps its id in use, so an id is given only if it holds nothing.

**XFS takes room ahead of a writer,** and the test on it failed now and then. A trace in the guest showed the file of 80 MiB holding 127 MiB, and the free room falling by 64 MiB in one step.
That left three ways to close the node for nothing:

| Way | Fix |
| --- | --- |
| On a busy machine even a count of quotas missed its 20 ms (34 ms was seen), and one more fall like the last would have passed half of the reserve | A count that only reads quotas is waited for. Closing the node would stop the writer no sooner |
| The file was closed between the look and the count, and gave the rest back. The disk then lacked 56 MiB by the look, and batch's 80 seemed too little | The room is read again after the count, and the larger reading stands |
| Found only by repeating the test after those two fixes. The victim's death closed its file, and that alone ended the shortage. Its next try started beside its files, made the disk short at once, and held too little | The node takes no work until the margin for which the victims were chosen is free, or for 30 s |

Not chosen: a hint of the extent size on each scratch folder. It turns XFS's preallocation off, but delayed allocation with it, for every task.

**Three more ways to lose all of batch were closed later.**

| Way | Fix |
| --- | --- |
| Looks were 100 ms apart, in which batch can write the whole reserve | The time to the next look is half of what the fastest writer would need to reach half of the reserve, down to 10 ms. With the default reserve that is 25 ms at the reserve. It costs nothing until a disk with containers is within 3 GiB of that |
| The disk filled faster than the folders were walked | Batch gets the least CPU until the count is done. One long `write` still runs to its end on Linux 6.18 and later |
| A victim's files stayed for 30 s, as while its checkpoint was saved | The node waits on, closed to new work. Once they are gone, a disk that is still short gets a new count and new victims |

**Still open:** half of the reserve can go in one call, on XFS. Freeing what XFS has set aside (`XFS_IOC_FREE_EOFBLOCKS`) was not built: the next write sets it aside again, and a heartbeat in between has already noted a low disk.

**Tests.** `TestTheFastestWriterIsSeenWhileItCanStillBeEvictedAlone`, `evict_test.go` and `quota_test.go` in `scratch`, and `TestATaskThatFillsADiskIsEvictedAloneAndItsNeighbourFinishes`. Those of quotas run on ext4 and XFS in the guest of `.ci/kernel`.
