# A `drain_by` in the policy was ignored after a `drain` command

**Found by** the independent test of the operator's tools.

**How it showed.** `drain --within 1h`, then a policy with a deadline in 5 s. It was accepted, and the work ran on.

**Cause.** The command's deadline always replaced the written one.

**Fix.** The earlier holds. So that a later `drain` still sets a new deadline, it takes an earlier written one out of the policy.
"The newer holds" was dropped: a written entry has only its version's time, which any edit moves.

**Test.** The operator's script `truth.txtar`.
