# A kill for patience gave no notice

**Found** earlier, and listed as a known issue: a container that ran out of patience had no SIGTERM, whatever its `--notice`.

**Cause.** The envelope's demands for patience named no notice, though their deadline is known minutes ahead.

**Fix.** The deadline comes earlier by the notice, so the container still waits no longer than its patience. A notice can't be taken back, so it is at most a quarter of the patience.
Notices are spaced as the kills were. The end of each is a deadline of the envelope's, so those kills still go in batches that the services can bear.

**Failed try.** The envelope counts a warned container as about to die. With notices of 30 s, the first few then held back the rest, which fell due and were killed together. It now counts these as running.

**Cost.** A task with a notice gives up on a surge that much sooner.

**Test.** `TestAKillForPatienceGivesNotice`, which has moved to the agent so that it sees both signals.
