# After an upgrade, stops wait anew with each leader of the ledger

**Found by** the independent test of [the fix that has stops wait](a-cancel-during-an-upgrade-loses-its-reason.md), which caused it.

**How it shows.** A task was cancelled 1.5 s after the last broker's upgrade, and the ledger's leader restarted every 4 s. The task ran on for 38 s, until a leader lasted.

**Cause.** Each leader counts its own 6 s with no older broker before it takes up format 5, and defers stops meanwhile.

**Weighed, and not built.**

- A bound on the wait, in a member or the scheduler. A stop past it loses its reason, and a restore then runs a cancelled group again. A late stop is the lesser harm. A member that restarts would also forget its count.
- Counting the 6 s across leaders. That needs a record of when an older broker last called, which the older format has no place for.

**Fix.** With [no peers from before 0.5.0](../designs/a-fixed-bound-on-leases.md#older-peers), every entry keeps a reason, and the wait is gone.

**Test.** `TestAStopIsMadeAtOnceAndKeepsItsReasonOnAnOldDiskWhoseLeadersChange`.
