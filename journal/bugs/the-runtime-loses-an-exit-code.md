# A container that succeeded while containerd was down was restarted

**Found by** [the audit of lent pods](../designs/auditing-lent-pods.md). The restart is fixed, and so is the lost result in the usual case. The rest is open, as `runtime-loses-an-exit-code`.

**Cause.** As containerd 2.4.3 starts, `shouldCleanupShim` reaps each shim that has no process, with the code that it holds. `loadContainer` then gives 255, and the kubelet restarts the container under `OnFailure`. An ordinary pod has the same fault.

**Fix.** The gate notes which life of containerd started each such run, or saw it exit, and lets no later life restart it unless it was seen to fail. The pod ends as `NodeFault`, as one under `Never` does.

**Not chosen.** To refuse every restart whose exit the plugin missed would cost a pod at an upgrade of the plugin. To refuse every restart after a 0 would hide from a Job that a liveness probe had failed.

## Keeping the result

After that fix the pod's controller still replaced it, so the work ran twice, and the audit's judge had to excuse a `node_fault`.

| Option | Outcome |
| --- | --- |
| Learn the code from the shim or the kernel, and write the pod's status | Not built. NRI can't give the runtime a code, so the agent, the adapter and the chart would all have to overrule the kubelet |
| Write the code into containerd's own status file | Not built. It is another program's private state |
| **A process in the container's cgroup, while the runtime is away** | Chosen. containerd then keeps the shim, and reads the true code itself |

**A wrong guess** had ruled the last out: that the process must be there before containerd dies. It need only be there before containerd starts.

**The first try cut the log.** The codes were right, 0 and 7, but a line written meanwhile was missing: the shim closes its FIFOs at the exit, and so drops what is unread. That would have been a success with a cut log.
The plugin now holds them open, and appends what is left once containerd is back. To hold a writing end would have let containerd read it, but would hang its start if the plugin froze.

**Only in systemd's scopes.** From what we know of runc 1.2, which was not run, a stray process fails its removal of a plain cgroup. containerd would then call the state unknown, and a kubelet restarts such a container even under `Never`.
For the same reason the gate now guards containers under `Never` too.

**Left.** The code is lost with the cgroupfs driver, for an init container, while the plugin is down too, and if containerd dies between an exit and storing it. The pod then ends as `NodeFault`. The judge no longer excuses that.

**Cost.** A pod under `OnFailure` that truly fails while containerd is down is replaced, and not restarted. The plugin hears of every container's exit. During an outage it has one stopped process and two files for each container.

## Three more ways

The independent test of lent pods found these, each with containerd stopped and no other fault.

| Case | Cause | Outcome |
| --- | --- | --- |
| A pod that had succeeded was deleted, since its sidecar had exited too | The chart held back any status with a lost code, even a sidecar's | Fixed. A sidecar's lost code does not hold back a success. `TestLentPodsShowTheirOwnResultsAndNoOthers` shows it |
| A pod with `shareProcessNamespace` succeeds, and runs again | From the code, and not traced: the shim kills all of the cgroup at the exit of a container that has no PID namespace of its own, and so the placeholder | Open, and not tried. A new placeholder would have to join before systemd removes the empty scope |
| A pod under `OnFailure` fails, and is deleted | The code is kept, but containerd tells its plugins nothing of an exit that it finds as it starts. The gate then can't rule out a success | Open, and not tried. The gate would have to ask the runtime for the code, from within the runtime's own call |

## Tests

`TestAContainerThatMayHaveSucceededUnseenIsNotRestarted`, `TestAPlaceholderNeverRunsAndGoesWhenItIsNotWanted`, `TestOutputThatTheRuntimeWillNeverReadEndsTheNewestLog`, and `TestEndsThatAreNotAPodsOwn`, which also shows what is left.
