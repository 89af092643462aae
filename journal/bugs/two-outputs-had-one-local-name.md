# `run` saved one output over another

Found by the independent test of files and the executor.

**How it showed.** `/tmp/train/*.csv` and `/tmp/test/part-*` each matched a `part-1.csv`. `run` exited 0 with only the second.

**Cause.** It compared the patterns, and not the names that they matched.

**Fix.** An output may not replace a different file that the same run has saved. It is kept as `sublet-unsaved-*`, and `run` exits 125. Refusing at submission would refuse
most pairs of globs, since nearly any two can match one name.

**Cost.** A file that two outputs have is read twice, to compare them.

**Test.** `TestTwoOutputsWithOneLocalNameAreBothKept`.

**Afterwards** the independent test of the fixes found that `out/` and `out/latest.pt` now clashed if that was a link, since one output keeps it and the other follows it. What is saved now carries the task's name for it, and of one path the followed form wins. `job fetch` keeps no stale copy of it. A path that is spelled once in full and once from the working folder still counts as two. Test: `TestALinkThatOneOutputKeepsAndAnotherFollowsIsSavedFollowed`.
