# Argo could count a kill as a step's own failure

**Found by** the independent test of Kubernetes, as a lead. Argo's source bears it out, but no run has shown it.

**Cause.** The manual gave `retryPolicy: OnError`. Argo says `Error` only if a pod has gone before it looks. If it sees the last status, `inferFailedReason` says `Failed` for any main container whose code is not 0, and reads no condition.

**Fix.** The manual's workflow retries by the message too. No status of a killed pod would make Argo say `Error`.

**Test.** `TestArgo` now turns on Argo's finalizer, so that Argo always sees the last status.
