# `kubectl logs` hid missing output

**Found by** the independent test of the Kubernetes connector. `logs -f` ended at 4 of 15 lines when the agent was away for 7 s, and a reader that
paused was given a log with five million lines missing from its middle. Neither said so.

**Cause.** The adapter ignored `Logs.Dropped`. On an error it aborted its reply, but the API server ends its own cleanly. Of the same kind: `--tail` was cut to 1 MiB
in silence, and a finished pod's log was not read until its node had closed it.

**Fix.** A reply that has begun waits up to a minute for the node. Wherever output is missing all the same, a line in the text says so.
The exit code can't: the status was sent with the first byte. Refusing a log whose start was dropped would give one, but would withhold the part that is left.

**Cost.** A reader whose node has died waits for that minute.

**Again, at a rollout.** A later independent test stopped the adapter with SIGTERM, which closed its connections with no remark. It now ends each reply with one, and waits up to 3 s for that.

**Not fixed** (`kubectl-logs-cut-by-a-crash`). An adapter that is killed can write nothing, and the API server, which alone sees the connection break, ends its reply cleanly. A closing line on every whole
log would tell them apart, but would change every pod's output. Nor can one that stops get the remark to a reader that has paused for over 3 s.

**Tests.** `TestALogIsWholeOrSaysWhereItIsNot`, and the end of `TestAJobWithARealImageRunsOnARealNode`.
