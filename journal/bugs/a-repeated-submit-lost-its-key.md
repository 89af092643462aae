# A repeated submit lost its key

**Found by** the independent test of the clients.

**How it showed.** Python's `submit` was repeated with `key=error.key`, and failed again in its upload. That error had no key, so the third call added a second job.

**Cause.** Only an error of `SubmitJob` itself got the key. `retry` gave none at all.

**Fix.** Every `Unavailable` of either call has it.

**Test.** `test_every_failure_of_a_call_with_a_key_gives_that_key`.
