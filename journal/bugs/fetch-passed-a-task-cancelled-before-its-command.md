# `job fetch` passed a task that was cancelled before its command began

**Found by** the independent test of the clients.

**How it showed.** A job was cancelled while its node still fetched the input. `job fetch` saved an empty `0.stdout`, and it and `job logs` exited with 0.

**Cause.** Clients took only `failed_to_start` for "never began". This end was `stopped`, and nothing in it told it from that of a command that had run.

**Fix.** The node gives the cause `never_began` to an end that came before the command was let go, or while the launcher worked. The command and Python go by it.
Guessing from an end's lack of usage was dropped, since a node that has lost its figures gives none either.

**Limits.** An agent of 0.4.0 gives no such cause. Nor does an end that has another, or that of a container whose node was lost.

**Tests.** `TestAnEndSaysWhetherTheCommandBegan`, and a case each in `cmd/sublet/job_fetch_test.go` and `python/tests/test_data.py`.
