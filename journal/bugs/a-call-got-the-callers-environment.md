# An executor's call got the caller's environment

**Found by** the independent test of the executor's fixes. 0.4.0 has it too.

**How it showed.** After `from os import environ`, a call saw all of the caller's variables, tokens included, and none of those in `env=`. They were stored with the job.

**Cause.** `environ` was then a global of the script, and went by value.

**Fix.** Among a function's globals it goes by name.

**Failed try.** To send it by name wherever it appears. The next tester passed `os.environ` as an argument, and the call silently got the task's.

**Test.** `test_a_call_has_the_tasks_environment_however_that_was_imported`.
