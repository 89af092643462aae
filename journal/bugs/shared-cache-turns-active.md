# Batch makes another program's cache active (open)

**Found by** reasoning from [the same fault in images](image-cache-evicts-service.md). It is `shared-cache-turns-active`, and `TestBatchLeavesNoCacheActiveThatAnotherPaysFor` shows it.

**Cause.** The kernel marks a page as used whoever reads it, and leaves it charged to whoever brought it in.

**Tries.** One cgroup wrote and synced 256 MiB on ext4, under Linux 7.3, and a program in another read it three times.

| The reader | Active afterwards | Why it is no fix |
| --- | --- | --- |
| Reads as usual | 255 MiB | |
| Reads through an overlay, which Sublet could mount | 256 MiB | The pages are the lower file's |
| Says `POSIX_FADV_NOREUSE` first, which a preloaded library could | 256 MiB | It has no effect on these reads |
| Uses `O_DIRECT` | 0 | A program must align its reads for that, and a mapping ignores it |
| Has the file dropped with `POSIX_FADV_DONTNEED` afterwards | 0 | The agent can't tell whose reads made a page active, so it would drop a service's hot data too |

A FUSE server that reads with `O_DIRECT` would give batch a cache of its own. It was not built: every shared read would depend on one more process, and would no longer be sure to see a service's last write.
