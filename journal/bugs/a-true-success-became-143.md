# A lent pod that had succeeded was shown as failed with 143

**Found by** a review, for a pod that is evicted before its kubelet reports. The independent test of Kubernetes found another way: the work is done, and a notice comes while a sidecar still flushes. The Job ran the work again.

**Cause.** The webhook took every success that came after a disruption for an exit on SIGTERM.

**Fix.** A success stands on any of three proofs, none of which needs a clock or an adapter:

- Its `observedGeneration` is below the pod's generation, which a deletion raises. So the kubelet had not heard of that. The policy refuses any later change of `spec`, which would raise it again.
- The API server already showed every container but the sidecars as exited with 0. After a deletion, the policy lets that show only with the last phase.
- The pod has the condition `Exited`. The adapter now sets that only over the version that it read, so never after a deletion.

**Left.** A pod that exits within a second or two before its kubelet hears of a notice runs again. Kubelets before 1.34 give no generation.

**Tests.** `TestLentPodsShowTheirOwnResultsAndNoOthers` and `TestEndsThatAreNotAPodsOwn`.
