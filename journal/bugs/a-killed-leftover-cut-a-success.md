# A task succeeded although a leftover was killed in mid-work

**Found by** a reading of [the rule that a task is its command](daemon-writes-too-late.md).

**How it showed.** `(sleep 100; echo late) &`, or a loop that printed for over a minute, gave exit 0 with cut output. A `sort` behind an idle `sleep` gave none.

**Cause.** Only a named output that was open for writing failed the task.

**Fix.** The burden of proof is turned round. After the minute, leftovers are sorted into families, and each must show that it is idle: it listens on a socket, or is an idle daemon or a lone `sleep` or `tail -f`, and for 30 s it has used next to no CPU while nothing was printed. Those are killed first, so that a filter behind them ends by itself with all of its output. Any other kill is `bad_output`.

| Not taken | Why |
| --- | --- |
| Fail if a leftover holds a stream | The server of `server & client` does |
| Fail if output grew, or CPU was used | It misses `(sleep 100; echo late) &`, and a download that waits |
| Let all quiet leftovers pass if one listens | A `sort` or `gzip` behind the server would lose all that it holds |
| Kill the idle ones first whatever else is there | A client of that server would then fail and exit, unseen |

What a quiet server or daemon would have written later still can't be known. [No rule can tell](daemon-writes-too-late.md) it from `ssh-agent`.

**Cost.** A task that leaves a harmless process of another kind, such as `vmstat 5 &`, now fails, as it did in 0.3.0. It must end that process, or have the label `sublet.example/leftovers=killed`.

**Tests.** `TestALeftoverThatIsKilledFailsItsTaskUnlessItWasIdle`. It has the stories of the test that it replaces, and expects a failure of seven that used to succeed.

## What the independent test of the fix found

Each is now a story of the same test.

| Bug | Fix |
| --- | --- |
| A worker that had sent to statsd or syslog passed for a server | A datagram socket counts only if it was bound on purpose: to an address, a name, or a port below the ephemeral ones |
| So did one whose `multiprocessing.Manager` listened | A child's Unix socket counts only while the eldest waits for a child |
| What an exec left behind failed the task | Each exec's monitor notes its session, and those count as idle |
| `tail -f` failed a task whose input was a pipe | It goes by whether `tail` is reading a pipe |

The independent test of data found the first and the last of these, and a reading found the second. Each is a story too.

| Bug | Fix |
| --- | --- |
| `setsid worker \| gzip >out &` succeeded with a cut result. The worker printed only to the pipe, so it was killed as idle, and `gzip` ended cleanly | A process that waits on a pipe, and has read anything in the last 30 s, shows that work goes on |
| A daemon that opened a named output for each line was killed after 5 s | A change to a named output counts as work, in those 5 s and in the last 30 |
| The worker with a `Manager` passed again if a shell or `timeout` waited for it | Every process above the listener must be waiting for a child |

That failed finished work beside `server | tee log >&2 &`, as the independent test of these fixes showed. A fed filter now counts only if some filter can write to standard output or a named output,
or there is a daemon that serves nobody. Asking the fed filter alone would miss `sort | cat` and `(sort >rows; cat rows)`. The stories are `teed`, `prefixed`, `chained`, `staged` and `gathered`.
The first try failed where the two streams are one pipe, which every filter then holds as its standard error (`mixed`). There `tee log >&2` does print to standard output, and [still fails its task](a-servers-log-fails-its-task.md).

A server with only a Unix socket still fails its task if `node` spawned it. That parent waits in `epoll`, as a worker with a helper may.

## A quiet worker that listens

One that listens on TCP, as for its metrics, and shows no work for 30 s still passes for a server. I tried to tell them apart by the calls in which their threads wait, with Python's `http.server`:

| Program | Its threads wait in |
| --- | --- |
| A server in a thread, with `while True: sleep(100)` | `clock_nanosleep`, `poll` |
| A worker with that thread, and `sleep(100); print(1)` | `clock_nanosleep`, `poll` |
| A server in a thread, with `Event().wait()` | `futex`, `poll` |
| A worker with that thread, which joins a timer | `futex`, `poll`, `futex` |

The first two differ only in code that has yet to run. So no rule fails the worker and lets the idle server of `server & client` pass.

This is the known issue `quiet-worker-passes-for-a-server`. Asking whether anyone has called the port does not help: the command may have asked the worker's health, and a `client` may have had no need of its server.
`TestAQuietWorkerFailsItsTaskThoughItListensOnAPort` is expected to fail. The same worker with no port fails its task there.
