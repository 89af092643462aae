# A private output was saved open to all

**Found by** the independent test of the clients, as a lead. The named pipe was a known issue.

**How it showed.** `run --output`, `job fetch` and Python's `save` saved a folder of mode 0700 as 0755, and a file of 0600 that they replaced became 0644.
Python's `save` also put a regular file in the place of a named pipe.

**Cause.** A folder's own mode was dropped, since it may be the task's `/tmp`. A single file arrives with no mode, and its draft was renamed over whatever was there.

**Fix.** A new folder still starts from the mode of any new one, but loses the rights that the task's folder gave only to its owner. A file takes the mode of the one that it replaces.
`save` keeps the mode of an empty folder in its place, and refuses a path that is no regular file before it reads anything.

**Tests.** `TestWhatWasPrivateIsSavedPrivate`, and three in `python/tests/test_save.py`.
