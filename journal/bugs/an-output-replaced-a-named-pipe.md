# An output replaced a named pipe

**Found by** a lead from the independent tests.

**How it showed.** After `mkfifo rows`, `run --output rows` exited 0. The pipe had become a file, and its reader waited for ever. `job fetch` deleted one too, and for a task that had failed it first read from the pipe, to compare it with an empty file.

**Cause.** Whatever was no folder passed for an older file. Python's `save` already refused it.

**Fix.** `run` refuses a pipe, a socket or a device, as it does a folder in a file's place. `job fetch` moves one to `stale/`, and says so. Writing into it was passed over: a save is whole or is undone, and a write to a pipe can't be.

**Cost.** None.

**Tests.** `TestNoOutputIsLaidOverANamedPipe`, `TestAFetchSetsANamedPipeAside`.
