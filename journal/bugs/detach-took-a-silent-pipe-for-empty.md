# `run --detach` took a silent pipe for an empty one

It was written down as an assumption, and the independent list of known bugs named it as a wrong answer.

**How it showed.** `slow | sublet run --detach -- sort` sorted nothing, and succeeded.

**Cause.** Under `ssh` or CI, standard input is a pipe that never ends, and nothing tells that from a slow one. The choice had been for convenience.

**Fix.** A pipe that has not ended within a second is refused, with the two flags that say what is meant. Waiting for it would hang under `ssh`.

**Cost.** Such scripts need `-n`.

**Test.** `TestDetachRefusesAPipeThatIsStillSilent`. `TestRunOnARealNodeIsLikeALocalCommand` expected the empty input, and now expects the refusal.
