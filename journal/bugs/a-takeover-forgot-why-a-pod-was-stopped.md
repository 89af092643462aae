# A takeover forgot why a pod was stopped

**Found by** the independent test of the virtual Node's fixes.

**How it showed.** A pod was stopped for a new NetworkPolicy, and the adapter restarted in its grace period. It ended as `Stopped`, with `DisruptionTarget` and no cause.

**Cause.** The reason was only in the first adapter's memory.

**Fix.** Before it shows a stop for which it knows no reason, the adapter reads the policies. To check inherited pods while they stop would miss an end between two terms.

**Cost.** One list for each such pod. If the policy has gone by then, or the list keeps failing, the end is still a plain `Stopped`.

**Test.** `TestAPodThatAnEarlierTermStoppedNamesThePolicy`.
