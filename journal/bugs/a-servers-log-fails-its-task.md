# A leftover server's log fails its task where the two streams are one

**Found** while testing [the rule for leftovers](a-killed-leftover-cut-a-success.md). This is the known issue `server-log-fails-its-task`.

**How it shows.** `server | tee log >&2 &` ends as `bad_output` if the server keeps logging, and the spec has no `split_stderr`. That is so under `sublet run` when its own two streams are one file, such as a terminal.

**Cause.** The two streams are then one pipe. A write to it in the last 30 s counts as work on the result.

**Why it stays.** After `>&2`, this `tee` has the same pipe at the same descriptors as that of `worker | tee log &`, whose lines are the result. To let one pass would cut the other's output, with exit 0.
A pipe for each stream would tell them apart, but lose the order of the lines, which is what mixing is for. Two openings of one pipe would keep the order, but a pipe does not say through which it was written. I built neither.

**Test.** `mixed-tee` in `TestALeftoverThatIsKilledFailsItsTaskUnlessItWasIdle` is expected to fail. `teed` is the same with the streams apart, and passes.
