# In Python, `exec` misread its files

Found by the independent test of the clients.

**How it showed.** A pause in a non-blocking pipe ended the input. Output was written for ever to a file whose `write` returns `None`.

**Cause.** `read1` gives nothing for a pause as for the end, and `data[None:]` is all of it.

**Fix.** Nothing counts as the end of such a pipe until it is readable. `None` means that all was taken, except from a raw file.

**Cost.** None.

**Test.** `python/tests/test_streams.py`.
