# A forked child shifted an executor's results

Found by the independent test of the clients.

**How it showed.** One call forked two children, which left by `sys.exit`. Up to 41 other futures then held another call's result.

**Cause.** The task's loop caught each child's `SystemExit`. The child then ran the other calls, and wrote to the same file. Results are paired with calls by position.

**Fix.** A child that comes back from a call or the initializer ends there, with its own exit code. More results than calls break the executor.

**Cost.** None.

**Test.** `test_a_child_that_a_call_forks_gives_no_results`.
