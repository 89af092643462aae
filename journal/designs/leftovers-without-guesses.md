# Leftovers: no guess at who is idle

**Problem.** A command can leave processes behind. To let `server & client` succeed, the node sorted them into families, rebuilt their pipelines from `/proc`, and killed those that looked idle with exit 0 standing. Each tester found another worker that looked idle. Two were left open as `quiet-worker-passes-for-a-server` and `shell-dies-with-its-server`, and [an earlier entry](../bugs/a-killed-leftover-cut-a-success.md) shows that no rule tells the first from a server.

| Option | Wrong successes | Who must change a job |
| --- | --- | --- |
| Keep the guesses, and add one for each find | The two above, and more at each test | Nobody |
| Any killed process fails its task | None | Users of `server & client`, Gradle and `ssh-agent` |
| **Only a detached daemon that holds no output open may be killed** | A daemon's own late write, as under Docker | Users of `server & client` and `tail -f log &` |

**Choice.** The third. Detaching, and closing the streams, are things that a program does on purpose, so the rule rests on facts. The end's detail names the label `sublet.example/leftovers=killed`, for users who want the old outcome. It deletes about 450 lines.

What an `exec` leaves behind never holds up the end for more than a daemon's 5 s. Before, it had the minute and was then excused, which took a second path through the code.

**Test.** `TestALeftoverThatOutlastsItsMinuteFailsItsTask`. On the old code, its stories of a quiet worker and an idle server ended with exit 0.
