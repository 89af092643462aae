# A shell dies with its leftover server

**Found** while testing [the fix for a server's filter](a-servers-filter-was-killed-with-it.md). This is the known issue `shell-dies-with-its-server`.

**How it shows.** `(server | sort >rows; cat rows) &` prints nothing, and exit 0 stands.

**Cause.** An idle server is killed with its ancestors, so the shell never takes its next step.

**A try that failed.** I spared the fewest shells that would do: those that wait for a child, above a filter. On a real agent:

| Leftover | Now | With the try |
| --- | --- | --- |
| `(server \| sort >rows; cat rows) &` | Succeeds without the rows | Has the rows, after the shell's own line `Killed` |
| `while :; do server \| cat; done &` | Succeeds | Starts the server again, prints its lines twice, and fails as `bad_output` |
| `(server \| cat; sleep 1000) &` | Succeeds | Fails as `bad_output` |
| `(server \| cat; echo the server died) &` | Succeeds | Succeeds, and its output says that the server died |

All four shells wait in the same call, and differ only in code that has yet to run. So failing the first task would fail the others too. One more round of kills would let the second pass, but not take back what it printed.

**Wrong guess.** That `sort < <(server) &` loses its output in the same way. On a real node that task fails as `bad_output`, which the story `parent` now checks.

**Tests.** In `TestALeftoverThatIsKilledFailsItsTaskUnlessItWasIdle`, `awaited` is expected to fail, and `restarted` holds the wrapper that the try broke.
