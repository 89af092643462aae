# A file with `{index}` took its folder's name

**Found by** the independent test of files. `shards/{index}.csv:data/` made a file named `data`, and the job succeeded on no rows.

**Cause.** What a slash or a colon means depends on the file, which was looked for before the index was filled in.

**Fix.** Such a flag is parsed anew for each task. The first try forgot that `--stdin` may have an index too.

**Cost.** Two `stat` calls for each such file.

**Tests.** `TestAFileWithAnIndexIsPlacedLikeAnyOther`, `TestATaskGetsItsOwnStandardInputAndAPipeAsAPipe`.
