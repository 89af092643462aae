# `job fetch` passed a task whose command never began

Found by the independent test of the clients.

**How it showed.** For a task that was `failed_to_start`, `job logs` and `job fetch` exited 0, and an empty `0.stdout` replaced an earlier result.

**Cause.** Any task with a container counted as one that had run.

**Fix.** Such a task has not run, for `job logs`, `job fetch`, `logs` and Python alike. Python raises `NotFound`, as it did for a task with no container.

**Cost.** None.

**Tests.** `TestOnlyASuccessReplacesAnOlderResult`, `test_a_task_that_was_killed_or_never_began_has_no_whole_result`.
