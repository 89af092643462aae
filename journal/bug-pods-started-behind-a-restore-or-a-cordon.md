# Pods started behind a restore of etcd, or a cordon

**Found by** the independent test of the Kubernetes connector. A pod that waited in a snapshot of etcd ran again after the restore. And 5 of 10 pods that were made
just after `kubectl cordon` ran.

**Cause.** The Lease's cursor was compared only at a term's start, and the live term wrote its own over the restored one. The Node was read only every 2 s.

**Fix.** The Node and the Lease are read before a pod is put in line. A term that finds the cursor gone back resigns without writing, so the next sees the gap.
A pod whose end no stored cursor covers yet is remembered. A pod that was unbound in the snapshot can still run again: after a gap it looks like a new one.

**Cost.** Up to two more reads for each pod, shared among those that are prepared together. A restore fails the pods that only waited, too.

**Tests.** `TestATermWhoseLeaseGoesBackStartsNothingAndLeavesTheCursor`, `TestAPodThatARestoreOfEtcdBringsBackDoesNotRunAgain` and
`TestACordonHoldsThePodThatComesRightAfterIt`.
