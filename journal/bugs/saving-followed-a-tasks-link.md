# Saving a result followed a link that a task had left

Found by the independent test of teams' guards.

**How it showed.** One team's output had a link `out` to an absolute path. Another team's `out/` was then fetched to the same folder. It overwrote a file in the link's
target, moved another away, and exited 0. `run --output` wrote through such a link too.

**Cause.** Only one task's outputs were checked against each other. The writes used plain paths, so they followed what earlier saves had left, in `stale/` too.

**Fix.** Every write goes through `internal/ops/results`, which has an `os.Root`. That alone was the first plan, but a root follows links that stay inside it, and the
folder of `run` may be a home with `.ssh` in it. So no link is followed at all: `job fetch` moves it to `stale/`, and `run` refuses before it submits.
Python's `save` already needed a new folder. Its `to`, like `--to`, is the caller's own path.

Reading showed two more faults. A move to `stale/` replaced what was there, which may have been the only copy; it now takes `stale/~2/` and so on. And no folder was synced
after a rename, while Python synced nothing.

**Cost.** `run --output out/` is refused also if the user made `out` a link, since nothing tells that from a task's. A fetch syncs each folder that it changes.

**Tests.** `TestNoSaveFollowsALinkThatAnEarlierOneLeft`, `TestNothingInStaleIsReplacedOrFollowed`, `TestRunRefusesAnOutputThatWouldLeaveItsFolder`. No test cuts the power.
