# Work was started and killed again and again

**Found by** the manual's own figures: `hover` killed 7% of its starts and broke two guards, and `large-nodes` lost half of its work. All figures are simulated.

| Cause | Fix | By itself |
| --- | --- | --- |
| A node kept room for the level that a returning peak reached. But a sudden growth is taken to go on, so it kills for more, and each surge emptied the node | The peak is what batch had to make way for | `large-nodes` at 0.12, seeds 1 to 3: rework from 0.51, 0.60 and 0.60 to 0.29, 0.28 and 0.27. Kills fell by 58%, and harvest rose from 0.07 to 0.09 |
| A task that ran out of patience was placed in the room that it had just left. One was killed four times on one node | A node that is still busy stays closed for three minutes after such a kill | Six of `hover`'s fast nodes: 77 kills to 59, and 337 finished to 322 |
| After a jump, one lucky reading let batch run into the new load again | A jump that may have been too tight stops batch for 1.1 s | `restore.cpu.p99` of `hover` went from 300 to 200 ms, with the first fix too |

`hover` at 0.024 now kills 231 containers, where it killed 323.

**Cost.** The first fix can cost more than it saves. Beside one 32-core service that jumped every two or three minutes, it spared 7 to 16 kills, and 9 to 20 fewer tasks finished: about half.

**Tests.** `flapping_test.go` in `internal/lab/replay`, and `TestAJumpThatLuckMayHaveMadeLookHarmlessStopsBatchUntilTheLoadHasShownItself`.

## Still open

`jumps-miss-in-one-minute`. A jump from a quiet machine to a full one costs one bad second, before any reading can show it. With six nodes to a service, four of those in a minute break `slo_miss_worst_minute`. With sixty, the guard held for 20 minutes.
Keeping the room free after three such jumps, and for eight times as long, did hold it on six. But `hover` then killed 598 containers, harvested 0.27, and broke two other guards.

`large-nodes` still kills about half of its starts, since a node believes a peak only at its second time. It breaks `largest_tasks_finish_ratio` on two seeds of five, as it did before.

`busy-node-outlasts-patience`. Beside 80%, a thread gets 0.28 of a core, so a task of 8 minutes must wait for longer than its patience allows. I tried admitting nothing while a thread would get under a third.
Under a steady load, that refused all of 111 tasks of 20 s, which otherwise finish. Under a noisy one it let the same 17 long ones in, at the first dip. To lengthen the patience of a retry would break the promise that a container waits no longer than its pool says.
