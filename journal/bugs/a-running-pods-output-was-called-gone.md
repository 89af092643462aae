# `sublet logs` said that a running pod's output was gone

**Found by** a review of lent pods.

**Cause.** A node keeps a lent pod's output only after a kill, and had one error for any output that it lacked.

**Fix.** While it has the pod's admission, it says to use `kubectl logs`. Once it has forgotten a pod that exited, it still gives the old error.

**Test.** `TestAReaderOfARunningPodsOutputIsSentToKubectl`.
