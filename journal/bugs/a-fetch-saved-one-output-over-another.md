# A fetch saved one output over another

**Found by** the independent test of the virtual Node and the clients.

**How it showed.** With `--workdir /app --output out/ --output /out/a.csv`, `job fetch` kept one of the task's two files named `a.csv`, and exited with 0.

**Cause.** Relative and absolute names share one tree, and only equal names counted as a clash. `Replace` took what an earlier output had just saved for an older result. So a glob also moved another output's matching files to `stale/`, and so did a file `out` and a file `/out/a` to each other.

**Not chosen.** To refuse such names outright would fail the tasks whose working folder is `/`, where both are one file.

**Fix.** `Replace` leaves alone what was saved from another path of the task, and fails if it has something different for that name. A file that has the name of another output's folder is a clash by the names alone. `run` had these checks. Python keeps each output under its own name, and saves one to a path.

**Tests.** `TestAnOutputNeverTakesThePlaceOfOneFromAnotherPath` and `TestAFetchFailsIfOneOutputIsAFileWhereAnotherNeedsAFolder`.
