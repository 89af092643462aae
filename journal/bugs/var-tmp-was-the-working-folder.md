# A bare command's /var/tmp was its working folder

**Found by** the independent test of a user's work.

**How it showed.** `sort rows.csv >/var/tmp/rows.csv` emptied its input, and exited 0.

**Cause.** One folder was mounted at both `/tmp` and `/var/tmp`.

**Fix.** Each has its own. Launch plans are of version 6. The launcher still gives one folder to a plan of 5, whose agent would look in `/tmp` for the output.

**Cost.** One more folder is made and removed for each bare command.

**Tests.** `TestABareCommandsTwoTemporaryFoldersAreApart`. `TestAnOutputIsFoundThroughLinksAsTheCommandFindsIt` counted on the bug, and now makes the file that its link names.

**Left.** An agent that is taken back to 0.4.0 while containers run looks in `/tmp` for their outputs in `/var/tmp`, and through a link may keep the wrong file. A new version of the record would stop that agent, but also a keeper of 0.4.0 during an upgrade. So a node must be drained before it goes back.
