# A container that succeeded while containerd was down was restarted

**Found by** [the audit of lent pods](../designs/auditing-lent-pods.md). The restart is fixed, and so is the lost result in the usual case. [What is left](#closing-the-rest) is an assumption.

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

## Closing the rest

| Case | Now |
| --- | --- |
| An init container, or a failure as a sidecar exits | Every container gets a placeholder, and not only those that must not run again |
| `shareProcessNamespace` | The shim kills the cgroup once, at the exit. The plugin then puts a second placeholder there, and makes the cgroup again if systemd has removed it. That needs no scope, since runc itself kills what such a container leaves |
| `OnFailure`, and a failure meanwhile | The gate only puts the restart off. The kubelet shows that refusal beside the last run's end, which the agent reads: a code of the run's own lets it restart, and anything else ends the pod. The refusal names the runtime's life, so an old status decides nothing |
| The cgroupfs driver | The node takes no new lent pods. It keeps those that it has, so an upgrade kills nothing |

**The first try ran a success again.** containerd tells its plugins that a container has stopped when it undoes a refused creation. The gate took that for an exit that the new life had seen, and allowed the kubelet's next try.
The immediate kill had hidden this. `TestEndsThatAreNotAPodsOwn` caught it, and now only a container that the gate has let start counts. The same goes for the failure that the status shows, which may be that of a restart that met the latch.

| Not chosen | Why |
| --- | --- |
| Freeze the pods while the runtime is away, so that none exits | It would have covered every case, and deleted the placeholders. But the freezer [cuts system calls short](../designs/cheap-memory.md#holding-a-container-at-a-line), which would trade a second run for a wrong result |
| Hold the first process at its exit, with `ptrace` | A frozen plugin would then hold up a kill |
| Refuse `shareProcessNamespace` | The second placeholder is 20 lines |
| With cgroupfs, remove the placeholder between containerd's look and runc's removal | Nothing marks that moment but the opening of the log, which any log shipper does too |
| Exit with an error under cgroupfs | An upgrade would kill the node's pods |

**Left.** containerd dies in the moment of the exit, or the plugin is down with it. With shared PIDs, containerd may also start between the two placeholders. The pod ends as `NodeFault`, which says that its result is unknown.
Only runc 1.1.5 was run.

A later test in the emulated guest found two more. A kill during the outage takes the placeholder, so a Job whose pod had exited with 0 ran again after a drain. [That is fixed](a-kill-took-the-place-of-a-pods-result.md).
And the gate does not guard init containers, so one under `OnFailure` ran twice when the plugin died during the outage.

## Tests

`TestAContainerIsRestartedOnlyIfItCannotHaveSucceededUnseen`, `TestAPlaceholderNeverRunsAndGoesWhenItIsNotWanted`, `TestOutputThatTheRuntimeWillNeverReadEndsTheNewestLog`, `TestAPodsResultIsItsOwn`, and `TestEndsThatAreNotAPodsOwn`, which also shows what is left.
