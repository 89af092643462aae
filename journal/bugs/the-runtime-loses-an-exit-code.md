# A container that succeeded while containerd was down was restarted

**Found by** [the audit of lent pods](../designs/auditing-lent-pods.md). The restart is fixed. The lost result is open, as `runtime-loses-an-exit-code`.

**Cause.** As containerd 2.4.3 starts, `shouldCleanupShim` reaps each shim that has no process, with the code that it holds. `loadContainer` then gives 255, and the kubelet restarts the container under `OnFailure`. An ordinary pod has the same fault.

**Fix.** The gate notes which life of containerd started each such run, or saw it exit, and lets no later life restart it unless it was seen to fail. The pod ends as `NodeFault`, as one under `Never` does.

**Not chosen.** To refuse every restart whose exit the plugin missed would cost a pod at an upgrade of the plugin. To refuse every restart after a 0 would hide from a Job that a liveness probe had failed.

**Left.** The pod's controller replaces it, so the work may still run twice, in two pods. Neither of these was built:

- The node could learn the code from the kernel's process events, but NRI has no way to give it to the runtime.
- A stray process in the container's cgroup would keep the shim from being reaped. It would have to be there before containerd dies, so always, and runc can't remove a cgroup that has one.

**Cost.** A pod that truly fails while containerd is down is replaced, and not restarted. The plugin now hears of every container's exit.

**Tests.** `TestAContainerThatMayHaveSucceededUnseenIsNotRestarted`, and `TestEndsThatAreNotAPodsOwn`, which also shows what is left.
