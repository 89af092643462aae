# Cache that a service uses, and another cgroup is charged for

## The problem

The kernel charges a file page to the cgroup that first brought it in, on cgroup v1 and v2. A service's use was read from its own cgroup alone. So an index that its last instance,
a deployment's job or containerd had loaded counted for nobody. After a restart, a mapped index of 1,000 MiB counted as 9. Batch pushed it out, and a pass of 4 ms took 5.5 s.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
| --- | --- |
| Hand an instance's count on to its successor | It misses every other loader, and is lost when the agent restarts |
| `smaps`, `pagemap`, or `mincore` on open files | They walk pages: one look at a heap of 2 GiB took 70 to 77 ms. They also miss a file that is opened, read and closed |
| Drop the pages, so that the service reads them back and is charged | That is the harm to be prevented |
| Count all hot cache outside batch as "everything else" | A backup would close the node, and the service's request would count on top of its index |
| **Give that cache to the services, as far as each has mapped or read as much, within its request** | Chosen |

The amount comes from counters that each step reads anyway: the node's mapped and active cache, less batch's and what the services count themselves. The bounds are `RssFile` and `rchar` of a
service's processes. A [census](#the-census) reads those, and the kernel walks no pages for either.

## What went wrong on the way

| Wrong guess | What showed | Now |
| --- | --- | --- |
| The first service that could be using the cache may have it | An idle one took 32 of 128 MiB, for a program that it had mapped from outside the node | Where the bounds add up to more than there is, each gets the same share of its bound |
| The count may jump when a census arrives | From the code: the rule takes a rise for growth, and kills for all that services have requested | It closes the gap with a time constant of 2 s, so a forecast over 2 s never passes the true amount |
| The node less batch is everyone else | From the code: batch's `memory.stat` can be 2 s old | Only what has been outside batch for 2 s counts |
| A new agent may count it all at once | From the code: an upgrade would kill for any program's old cache | Cache that is only read starts at zero, and then takes the room that containers leave |
| The sum of a service's `RssFile` is known to be its own | Ten workers that shared 150 MiB seemed to map 1,500. A task mapped a data set that a finished job had cached, the service seemed to grow, and the task was killed at each attempt | Only what one process maps beyond its service's charge is known, and is given out first. The rest is treated like cache that is only read |

## Results

One run each, on Linux 7.3 with cgroup v1, on a node of 2 cores and 3 GiB. Batch filled the grant after the restart.

| The index is | Counted, MiB | Read back | Slowest pass |
| --- | --- | --- | --- |
| Mapped | 1,006 | 0 | 82 ms |
| Mapped, with no restart | 1,009 | 0 | 39 ms |
| Read with `pread` | 1,005 | 0 | 328 ms |

With batch already running, the count fell to 9 MiB for 3 s after a restart, and was over 900 after 8 s. The workload's history held the grant meanwhile, and nothing was killed.

## Reads from sockets passed for reads of files

`rchar` was at first the only bound on cache that is read. It counts sockets and pipes too, so any network service soon had no bound but its request, and was given the active cache of programs that had long ended.
Now the bound is also the size of the regular files that the service has lately held open for reading, without `O_DIRECT`.

| Option | Why not |
| --- | --- |
| `cachestat(2)` on each open file | It needs a descriptor. Opening the file breaks the service's lease on it, and closing a copy flushes it on NFS or FUSE. It walks the file's pages, and needs Linux 6.5 |
| Take the service's own active cache off the bound | Its rotated logs would hide an index that it has borrowed, and the first promise comes before the harvest |
| Count only files that are open at this census | A service that opens its index for each pass would lose it between passes. So a file counts for 60 more censuses |
| Look at every descriptor | A proxy may have 100,000. A census takes the first 1,024, and 4,096 of the rest by turns |

Only the chosen one was built. One run each, on the node above:

| | Counted, MiB | Lent, MiB | Read back | Slowest pass |
| --- | --- | --- | --- | --- |
| A service that has read 3.7 GiB from a pipe, beside 2,400 MiB that a finished job left active: before | 2,407 | 272 | | |
| The same, after | 7 | 2,736 | | |
| The index is mapped | 1,006 | 1,616 | 0 | 36 ms |
| It is held open, and read | 1,004 | 1,600 | 0 | 155 ms |
| It is opened, read and closed, twice a second at most | 1,003 | 1,600 | 0 | 158 ms |

The test's reader used to close its file before the agent started. Nothing can tell that from a reader of sockets, so it now holds the file open, and the service beside it reads as much from a pipe.

## What it costs, and what is left

- A service that holds large files open may still be given other programs' active cache, up to the size of those files.
- Many small files that a service opens, reads and closes are seldom seen. Like pages that it reads only through `io_uring`, they count once they have been lost and read back.
- Pages that batch is charged for stay under batch's cap. A service that loses them reads them back, and then they count.

## The census

It also reads each service's memory policy, which only `numa_maps` shows. Each search used to read that for two processes of each cgroup, and the kernel walks the first mappings' pages for it. A JVM's first is its heap,
which took the 70 ms above, against 0.01 ms for a small process.

Asking each process only once would miss `numactl`, which sets the policy and then executes the program. So a process is asked at each census while it holds under 64 MiB, and once more after that.

A census takes about 50 µs for each process, and one `statx` for each slot that it looks at, if the process has read over 1 MiB. It runs beside the search, every 2 s, and rests a hundred times as long as it took, up to 10 s. Only the first is waited for.

## The bound by open files was taken back

It broke the first promise. A restarted service read 1,000 MiB in files of 32 KiB, and closed each. It was counted at 7 MiB, and a pass of 0.3 s took 6.0 and 6.3 s. Without the bound it was counted at 978 MiB, and the pass took 0.39 s.
So the node again lends less beside a service that reads from sockets. The bound is kept as [a patch](../patches/cache-of-open-files.patch) on c4a889c5. What is needed is a count of the bytes that a service reads from files alone.

## Looking for such a count

No rule was found that keeps both the promise and the harvest, so nothing has changed.

| Option | Why not |
| --- | --- |
| A BPF program at the exit of `filemap_read` and `filemap_splice_read`, which adds up the bytes for each service's cgroup | It is the exact count, and is written: [a patch](../patches/counting-reads-of-files.patch) on 616bb9a6. But the machine at hand refused to load a program of that type, even for root, so **it has never run**. Only its bookkeeping is tested |
| Count only what was read in the last minutes | A busy service reads more than the cache in that time. And it would lend the index of a restarted service that reads it every ten minutes |
| Look often for files that are open for a moment | A pass of 0.3 s once a minute is missed in one minute of twenty, at ten looks a second. The promise would be a matter of luck |
| Take the bytes that its sockets have received off `rchar` | `recv` is not in `rchar`, so a proxy's traffic would hide its reads of files. Pipes and closed connections have no count |
| Lend the cache, and pace batch until the service reads some back | The loss is the pace times the service's period, which is unknown. And the node would then kill what it had just started |

Only the first was built. Where the hooks can't be loaded, the patch keeps today's bound. Before it ships, it needs a run beside the reader of small files, and a measure of what it adds to each read.
