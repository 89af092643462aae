# A carriage return split a line of `--tasks`

**Found by** the review of the open bugs.

**How it showed.** A line with a carriage return inside it became two tasks. What followed one in a comment was run.

**Cause.** A carriage return by itself was taken for the end of a line, as on old Macs.

**Fix.** Only a line feed ends a line, and carriage returns before it are dropped. One inside a line is refused, with the line's number. Keeping it would have made a file from an old Mac one task, with no word said.

**Cost.** Such a file needs `tr '\r' '\n'` first.

**Test.** `TestACarriageReturnInsideALineOfTasksIsRefused`.
