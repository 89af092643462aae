# An executor's call failed for good when its node's gateway died

Found by the independent test of the clients.

**How it showed.** The gateway was killed during a download. A plain task ran again, but a future raised `ConnectionResetError`.

**Cause.** The task caught the exception and exited 0. A node takes the blame only for a failure.

**Fix.** A task in which anything raised exits 75, and the executor reads the results of that too. The scheduler does not rerun a failed task whose output is lost, so the executor
sends those calls again, up to five times. Retrying on `ConnectionError` was the other choice, but libraries wrap that, and only the node knows of its fault.

**Cost.** A job with a call that raised shows as failed.

**Test.** `test_a_call_that_raises_fails_its_task_and_runs_again_if_the_results_are_lost`. It kills no gateway: the node's own tests cover that part.

**Afterwards** the independent test of the fixes found that with `retries=2`, one exception made 9 good calls run 27 times, since 75 counted as any other code. Jobs now go without retries. A call that makes a task of its own exit with another code is sent again alone, with the rest of them, so its first retry has no delay. Test: `test_retries_repeat_a_call_that_crashes_and_no_task_for_an_exception`.
