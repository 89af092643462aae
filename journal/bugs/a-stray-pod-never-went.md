# Another scheduler's pod on the virtual Node never went

**Found by** the independent test of the virtual Node and the clients.

**How it showed.** A pod with `nodeName: sublet` and the default scheduler stayed Pending with no reason, and then Terminating.

**Cause.** The adapter watched only its own scheduler's pods, and its admission policy refused writes to others.

**Fix.** It rejects such pods and confirms their deletion, in the loop that answers for DaemonSets. The policy lists the virtual Nodes by name: a prefix would have opened every pod of a real machine named `sublet-1` to the adapter.

**Cost.** One more watch. `adapter-roles.yaml` must be applied again.

**Test.** `TestAnotherSchedulersPodOnTheNodeIsRejectedAndCanBeDeleted`.
