# A bare command's /var/tmp was its working folder

**Found by** the independent test of a user's work.

**How it showed.** `sort rows.csv >/var/tmp/rows.csv` emptied its input, and exited 0.

**Cause.** One folder was mounted at both `/tmp` and `/var/tmp`.

**Fix.** Each has its own. Launch plans are of version 6. The launcher still gives one folder to a plan of 5, whose agent would look in `/tmp` for the output.

**Cost.** One more folder is made and removed for each bare command.

**Tests.** `TestABareCommandsTwoTemporaryFoldersAreApart`. `TestAnOutputIsFoundThroughLinksAsTheCommandFindsIt` counted on the bug, and now makes the file that its link names.

## An agent that was taken back kept the wrong file

A reading of the fix found this, and the programs of 0.4.0 showed it. A running task had `result` as a link to `/var/tmp/rows`. The agent went back to 0.4.0, kept `/tmp/rows` in its place, and reported a success. An output that was named in `/var/tmp` failed its task.

**Cause.** That agent takes the folder `tmp` of scratch space for both, if there is one.

**Fix.** There is none now. The two are `bare/tmp` and `bare/var/tmp`, and `upper` is a link to `bare`. So 0.4.0 reads them as an image's top layer, in which each path is its own.

| Not taken | Why |
| --- | --- |
| A new version of the record | It would stop that agent, but also a keeper of 0.4.0 during an upgrade |
| List `/var/tmp` among the record's mounts | The wrong file would not be kept, but a sound task would fail |

**Cost.** Two more folders and a link for each bare command. `BenchmarkStart/host` took 21.2, 25.3 and 19.0 ms, against 27.9, 19.4 and 25.7 before, so that is within its noise. After such a task, an agent of 0.4.0 that has containerd asks it to release an image that it never had.

**Test.** `TestAnAgentThatIsTakenBackToTheLastReleaseFindsOutputsInVarTmp`, which `.ci/upgrade` runs.
