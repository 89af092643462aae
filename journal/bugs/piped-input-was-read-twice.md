# A short piped input was read twice

**Found by** the independent test of files and input.

**How it showed.** A task read one line of a pipe, opened `/dev/stdin`, and got that line again. Its sum was 63 for 60.

**Cause.** Input that is whole at once is stored in the spec, and reached the command as a file, which each opening starts anew.

**Fix.** The command line labels a spec whose input came from a pipe, and the launcher then fills a pipe of that size. Always giving a pipe would be the same mistake the other way: `(head -1; cat) <file` counts on a seek.

**Cost.** A node of 0.4.0 ignores the label until it is upgraded.

**Tests.** `TestStoredInputIsAPipeOrAFileAsItsSourceWas`.

**Afterwards** the independent test of the fixes found that the label made a repeat of 0.4.0's `job submit --key` another job. A key's digest now leaves it out. A scheduler of 0.4.0 still counts it, so the command line is best upgraded after the schedulers. Test: `TestAKeyNamesTheSameJobWithOrWithoutTheLabelForAPipe`.
