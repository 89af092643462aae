# A kubelet that died in a container's start failed the pod's Job

**Found by** a run of `TestFaultsOfTheNode`, which CI leaves out. A Job with a `backoffLimit` of 0 counted a failure, though its pod had run nothing.

**Cause.** The kubelet's death cancels its call to containerd, which records a `StartError` with "context canceled". That passed for the pod's own failure.

**Fix.** The API server holds that status back like a kill's, so the pod ends as `NodeFault`, and is replaced.

**Test.** "a kill shows only after its reason", in `TestLentPodsAreAdmittedAndEnded`.
