# `exec` ignored a signal while nobody read its output

Found by the independent test of the clients.

**How it showed.** After `timeout 2 sublet exec T -- yes | sleep 20`, both client and command stayed until the reader went. So did `logs` and `job logs`.

**Cause.** They were in a write to a full pipe, and the command was killed only after that.

**Fix.** `client.Exec` kills the command as soon as its context ends. It still waits for its write, since the caller may use that writer once it returns. The three commands
give it a writer that an interrupt ends.

**Cost.** One copy of each piece of output.

**Tests.** `TestAnInterruptKillsAnExecWhoseOutputIsUnreadAndEndsNoInput`, `TestAnInterruptEndsAWriteThatNobodyReads`.

The first fix closed the exec from two goroutines through one `sync.Once`. Under virtual time, one then waited on a mutex while the other slept, and a test hung now and then. Only one goroutine closes it now.
