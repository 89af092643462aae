# A service that is bound at the same moment as a lent pod may be rejected

**Found by** a review of the design. It is open, as `two-schedulers-bind-at-once`.

**Cause.** Neither scheduler sees the other's pod until it is bound. The kubelet sums their requests for disk and devices, and rejects the one that it sees second.

**A failed try.** The webhook set a lent pod's request for disk to zero, as it does for CPU and memory. The kubelet then counts nothing, but nor does any scheduler: three pods of 8Gi were bound to a Node with 10Gi.
That trades a rare rejection for full disks, and kills of all batch there. The API server refuses the same for a device, whose request must equal its limit.

**Not built.** The adapter could count disk itself, but would have to follow every service's pod. A nominee does not hold services' scheduler back, since that ignores those of a lower priority.

**Test.** `TestAKubeletCountsNothingOfALentPodAgainstAService`, which is expected to fail.
