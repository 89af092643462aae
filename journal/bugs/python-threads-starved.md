# In Python, waiting threads starved the rest

Found by the independent test of the clients.

**How it showed.** Of 64 threads in `wait`, 30 were told that a healthy scheduler was unavailable.

**Cause.** The pool of urllib3 is not fair, and a wait for it counted as a failure.

**Fix.** Threads take turns in order, and give up only while no call succeeds.

**Cost.** A lock for each call.

**Test.** `python/tests/test_streams.py`.
