# A container that succeeds while containerd is down runs again

**Found by** [the audit of lent pods](../designs/auditing-lent-pods.md). It is open, as `runtime-loses-an-exit-code`.

**Cause.** As containerd 2.4.3 starts, `shouldCleanupShim` reaps each shim that has no process, with the code that it holds. `loadContainer` then gives 255, and the kubelet restarts the container under `OnFailure`. An ordinary pod has the same fault.

**Weighed, and not built.** The gate could refuse a restart whose predecessor's exit it did not hear of. The pod would end as `NodeFault`, and its Job would run the work again all the same. The node could learn the code from the kernel, but NRI has no way to give it to the runtime.

**Test.** `TestEndsThatAreNotAPodsOwn` is expected to fail there.
