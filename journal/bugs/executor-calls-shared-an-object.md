# An executor's calls shared one object

Found by the independent test of files and the executor.

**How it showed.** Of 40 calls of `Model().fit`, each on a new object, 34 gave other results than in a `ProcessPoolExecutor`.

**Cause.** A task kept each unpickled callable by its bytes, so equal objects became one.

**Fix.** It is unpickled for each call. Keeping only plain functions would not do: their closures and globals travel by value too.

**Cost.** A large closure is unpickled once a call. A cache in the main script's globals no longer lasts from call to call, though one in an imported module does.

**Test.** `test_calls_in_one_task_share_no_object`.

**Afterwards** the independent test of the fixes found that this cost can be large: 2,000 calls that read a script's table of 100,000 entries took 21.5 s, against 0.6 s in 0.4.0. Such a table belongs in an imported module.
