# A shell on a terminal missed the end of its input

**Found by** the independent test of the clients.

**How it showed.** Python's `exec` of `bash`, with `terminal=` and `stdin=`, never returned.

**Cause.** The end is typed as Ctrl-D. One that comes while the kernel edits lines is kept as a zero, which means nothing once the shell edits its own.

**Fix.** After the end, the agent types Ctrl-D each second until the terminal closes. So the end lasts, as that of a pipe does.

**Test.** `TestAProgramThatEditsItsOwnLinesGetsAnEndThatCameBeforeItBegan`.
