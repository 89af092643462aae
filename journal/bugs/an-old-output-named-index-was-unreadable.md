# An old output with `{index}` in its name could not be read

**Found by** the independent test of the operator's tools.

**How it showed.** `job fetch` found no such file after the upgrade from 0.3.0.

**Cause.** The mark was plain text then, and nothing in a job's row says which release took it.

**Fix.** Its id does: those of 0.3.0 count microseconds, and later ones nanoseconds. Such a job's outputs are not filled in, and the scheduler answers a read of the filled name with the plain one, which serves every client.

**Cost.** A read of such a job's file also reads its row.

**Tests.** `TestAnIndexInAnOutputOfAJobOfTheThirdReleaseIsPlainText`.
