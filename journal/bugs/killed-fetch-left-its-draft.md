# A killed fetch left its draft inside the result

Found by the independent test of the clients.

**How it showed.** `job fetch` got SIGKILL, and was run again. The result's folder then had a hidden one with second copies, and the next step counted 44 million rows of 40.

**Cause.** The draft was made inside the result, and nothing removed another process's.

**Fix.** A draft is at the top of the folder, where a rename allows that, and its process holds a lock in it. Each save removes those that are not locked. Removing all would not do, since many
`run` commands share a folder. Python's `save` does the same for the drafts of its path. A draft of 0.4.0 has no lock: a fetch of its folder moves it to `stale/`, and otherwise it stays.

**Cost.** One listing of the folder for each fetch, and for each output of `run` or `save`.

**Tests.** `TestADraftIsOutsideTheResultAndGoesOnceItsProcessHas`, `test_the_draft_of_a_killed_save_goes_with_the_next`.
