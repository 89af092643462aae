# `run` could mix two versions of its standard input

Found by reading, after the same mistake in `--file`.

**How it showed.** A regular file that was rewritten in place while `run` read it still had a clean end.

**Cause.** Nothing compared the file with how it was at the start.

**Fix.** If its size or time has changed, its end is an error, so the task never sees one.

**Cost.** A file that grows, such as a log, must be piped in.

**Test.** `TestAnInputFileThatChangesWhileItIsReadHasNoEnd`.
