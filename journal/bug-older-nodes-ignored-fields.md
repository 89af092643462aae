# Older nodes ignored a spec's new fields

**Found by** the tester of the fixes to pods' fields. It was the known issue `kube-older-agents-ignore-fields`.

**How it showed.** Midway through an upgrade, a pod with `hostNetwork` was refused by the new node, went to one of 0.2.0, ran on a private network, wrote to its `readOnly` mount, and succeeded.

**Cause.** Protobuf skips a field that it does not know, and an agent skips a label. Nothing said which node knew what.

**Fix.** An agent says in its hello that it heeds what 0.3.0 added, and its broker puts that in the grant. An older broker does not, so one bit speaks for both. A start names the grant's version,
which only that link can honour, so the bit holds for whatever is started under it. A broker refuses such a spec for an older agent, and the Go client sends none under a grant without the bit.
The adapter offers those nodes no pod, and the queue's placer keeps a team from them once one of its tasks has needed that. Both say so.

| Added since 0.2.0 | With an older agent or broker |
| --- | --- |
| `File.read_only`, and each label under `sublet.example/` | Waits |
| `Spec.team`, with no image | Waits. It would run as `nobody`, and could read and replace others' shared files. An older agent does not say whether it has shared folders |
| The label `log=tail` | Runs. An older agent keeps the tail of every log |
| `Outlook.small_pages_bytes`, marks, `stale` | Absent means what it did before |

**Passed over.** A level for each feature: one release added them all. Sending plain pods to older nodes: each has a termination log and a read-only token.

**A wrong try.** The queue first put each such task aside for 5 s when it was offered an older node. The tester of this fix saw a team's whole line go aside, and get 6 tasks to another's 107 on the upgraded node.
Only a task of `default` still does that: it needs an upgraded node only for a read-only file or a label, and must not hold back all the others.

**Cost.** Once adapters and schedulers are upgraded, pods, and the tasks of any team but `default` that runs bare commands, start only on upgraded nodes. What runs is not touched.

**Still open** (`one-command-bars-older-nodes`), from the next test. The placer knows teams and sizes, but not specs, so the mark is the team's and stays. Even a command that was
cancelled keeps the team's images off older nodes. It costs only time, until nodes are upgraded. A line for each kind of spec was not tried.

**Limit.** A scheduler of 0.2.0 that is given `read_only` or `empty_stdin` drops it, before any new code sees the task. So upgrade a program that uses those after the schedulers.

**Tests.** `older_test.go` in `internal/broker` and `internal/batch/scheduler`, `TestAPodWaitsForANodeThatHeedsItsFields` and `TestNothingIsSentToABrokerThatWouldDropAPartOfIt`.
