# `job fetch` took a killed task's half file for its result

Found by the independent test of a user's work.

**How it showed.** A task passed its deadline while it wrote its output. The fetch overwrote an older, whole result with that, and exited 0.

**Cause.** It asked only whether the task was final.

**Fix.** The named files of a task that was killed go to `partial/`, and the fetch exits 1. Python raises `Truncated`, with the data. Leaving them out was simpler, but such a file may
say why the task was slow. A task that exits with an error by itself keeps its files in their usual place, as a test's report needs, and the fetch says that it did not succeed.
Its files may be cut too, so only a success overwrites anything: otherwise the older file goes to `stale/`, and Python's `save` refuses.

**Cost.** A script that reads a killed task's files must look in `partial/`.

**Tests.** `TestOnlyASuccessReplacesAnOlderResult`, `test_only_a_success_replaces_an_older_file`, `test_a_task_that_was_killed_or_never_began_has_no_whole_result`.
`TestFetchFailsForAMissingResultAndNoOldFilePassesForIt` expected a failed task's stream to overwrite the older one, and now expects that in `stale/`.

**Afterwards** the independent test of the fixes found that the error of Python's `save` spoke of data that it lacked. It now says that nothing is saved, and how to get what there is. Test: `test_a_task_that_was_killed_or_never_began_has_no_whole_result`.
