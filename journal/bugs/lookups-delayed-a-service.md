# A task's lookups made a service wait for its memory

**Found by** the independent test of the node.

**How it showed.** A task looked up 3.8 million missing names, within its request, and held 1,680 MiB. A service with one thread then had its request after 4 to 8.5 s. Beside as much
heap it took 0.3 s.

**Cause.** The kernel keeps an entry for each name. The envelope priced those as small pages on cgroup v1, and took them for free on v2. But they cost about 4 core-seconds a GiB, and
no kill frees them: the service's own reclaim does.

**Fix.** The envelope bounds them with `Limits.Names`: 96 MiB, and half of the unrequested memory that batch does not hold. Past that, the node drops those of each container that has more than its
share, with `memory.force_empty` or `memory.reclaim`. v1 does not tell names from pipes, so what a drop leaves is remembered, and only growth starts another. A group's names now also go
before its removal on v2. The same task held at most 229 MiB, and the service had its request after 114 and 225 ms. With three
processes it was 130, 915 and 1,741 ms. The slowest had only 81 MiB to drop, and was not traced.

| Also considered | Why not |
| --- | --- |
| Pricing them as files in `/dev/shm` | It kills tasks for what can be dropped, and the kill frees none of it |
| A fifteenth of the bound on file cache (tried) | That bound counts on many cores, and one thread may have to drop them all. It allowed 486 MiB, or 2 s |
| Lowering the container's limit, so that it drops its own | The kernel would kill it if the memory turned out to be pipes |

**Cost.** Such a container loses its file cache at each drop, and on v2 at its end. The agent does the dropping, which took about a third of a core for this task.

**Not bounded.** Up to 8 MiB for each running container, and 16 MiB for each that has ended. One thread drops a container's
names, here three times as fast as one thread made them, and it kept up with three. Many more may get ahead. None of these was tried.

**Cgroup v2 before Linux 5.19** has no `memory.reclaim`, and at first dropped nothing. It now lowers `memory.high` by 16 MiB for the length of one call, which reclaims the same and can't kill. An agent that dies just then
leaves the container slowed when it grows, until the next agent adopts it and lifts that limit. No such kernel was at hand: the test shows a real group of Linux 6.1 through a folder that lacks the file.

**The verdict came too early.** That test once failed in CI, with 74 MiB fallen only to 70. The kernel frees a dropped name after a grace period of RCU: in a guest, a drop returned at 51 MiB,
and 0.1 s later the group held 40. A drop that had seen less than 4 MiB go called its names stuck, so the node could leave them alone until more came. It now waits for them to go until its time is up.
With RCU's thread starved for 3 s in a guest, the test failed three times in three before, and passed three times after.
A signal was the first guess, since the kernel ends a write to `memory.high` at one and reports success. But it looks only between passes, and one pass dropped all the names.
A signal just before the first pass would still end a drop, so that now gives up at the third fruitless write in a row.

**Tests.** `TestNamesThatAreFreedAfterTheDropAreNotStuck`, `TestAReclaimThatASignalCutShortIsTriedAgain`, `TestNamesAreDroppedOnAnOlderCgroupV2`, `TestTheLimitOfADropThatWasCutShortIsLifted`, `TestNamesThatARunningContainerLookedUpAreDropped`, `TestBatchKeepsManyNamesOnlyWhereNoServiceCanClaimTheirRoom`.
