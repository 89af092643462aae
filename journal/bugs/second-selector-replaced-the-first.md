# A second `--node-selector` replaced the first

Found by the independent test of a user's work.

**How it showed.** With `zone=a` and then `zone=b`, only the last counted, though all must match.

**Cause.** A doubled key was refused only within one use of the flag.

**Fix.** It is refused across them too. The last `--env` or `--label` still wins, as with Docker.

**Cost.** None.

**Test.** `TestARepeatedFlagCannotGiveADistinctKeyAnotherValue`.
