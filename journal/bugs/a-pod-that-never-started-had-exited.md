# A lent pod that never started was recorded as exited

**Found by** [the audit of lent pods](../designs/auditing-lent-pods.md), whose judge had been changed to allow it.

**Cause.** The node called every pod `exited` once the kubelet was done with it.

**Fix.** A pod of which the gate let no container through ends as `node_fault` if it is still wanted and restarts nothing, and otherwise as `stopped`. The judge's allowance is gone.

**Test.** `TestAPodThatNeverStartedHasNotExited`.
