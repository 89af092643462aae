# A task was killed for its pages just as it ended

**Found by** `tools/finish-heaps`. A DuckDB task with 1.7 GiB, nearly all of it huge, was killed after 23 core-seconds, since "batch held more than could be freed in time". The services had not grown.
Each run of the headline had one kill with the same words.

**Wrong guesses.** That a rise of the services had taken batch's head start, which is [another bug](../designs/kills-for-growth-that-never-comes.md). Then a pause's overshoot, split huge pages, and a late reading of a pool's largest process.
A node of 2 cores that was made to reckon with 30 showed none of those to matter in 23 starts.

**Cause.** A process that exits unmaps its huge pages first, and frees them later, in batches of thousands. The counters of mapped memory fall at once, and the charge does not. One reading of a DuckDB that was ending had a charge of 1,170 MiB, with 862 mapped and 828 huge.
The node took the rest for small pages, which cost 18 times as much. It lasts for some tens of milliseconds, so a few tasks in a hundred were read just then, and killed with their work done.

The node knew this of containers that were dying. But a task whose program is the child of a shell still lives then, and so does one that drops its heap and goes on.
For a lent pod, the same memory passed for files in a tmpfs, at 500 times the price. That is from the code.

**Fix.** A charge that no counter explains stays huge, as far as it came while huge pages went and the kernel's own memory did not grow.

**Result.** On a real node of 2 cores and 12 GiB, all requested, tasks filled 1.8 GiB in huge pages and ended. Before, 2 of 42 starts were killed. After, none of 120 was. Each is one run of:

    NODE_GIB=12 REQUESTED=1 HELD=0.01 LOAD=0.2 TASKS=120 tools/finish-heaps BIN exit:3

**Test.** `TestHugePagesStayHugeUntilTheyAreFree`.
