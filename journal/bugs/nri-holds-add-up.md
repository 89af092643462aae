# Beside another NRI plugin, the holds of pods added up

**Found by** the independent test of the clients, with containerd 2.4, a second plugin that took 30 ms, and agent and keeper frozen. The last of five starts took 10 s.

**Cause.** A start shared the deadline of the one before only if it came within 20 ms of that one's release. Another plugin's time falls in that gap.

**Fix.** The plugin no longer goes by the gap alone. The runtime makes a container's process before it asks the plugins, so that process's age says for how long the start was in line. That much is taken off its hold.
And once agent and keeper have both been silent through the last 0.9 s of a hold, later starts share its deadline until one of them steps again, since nobody would answer. That also covers resizes, and pods that were in line at an earlier call.

**Not chosen.** A wider gap would also cut short the hold of a start that was never in line, which is what protects it.

**Left.** A resize has no new process. Behind a slow plugin, with the agent awake, each has a deadline of its own, and is let go as soon as its room is clear. The case with containerd was not run again.

**Tests.** `TestStartsInLineShareADeadlineBehindAnotherPlugin` and `TestAHoldIsShortenedOnlyByItsTimeInLineOrForWantOfAnAnswer`.
