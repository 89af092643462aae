# What lent pods assume of Kubernetes and containerd

**Problem.** The tests run one kubelet with no other webhook or plugin, and so can't show every wrong belief about those programs. Someone who had not written this code read it against the source of
Kubernetes 1.34.3, its API server library (0.35.3), containerd 2.4.3 and NRI 0.12.5. Kubernetes 1.32 and 1.33, and older containerds, were not read.

## What was wrong

| The belief | The source | What followed | Now |
| --- | --- | --- | --- |
| `reinvocationPolicy` brings a later webhook's sidecar back to Sublet | The dispatcher calls a webhook again only if it was called at first, and still matches | The namespace's webhook did not match the label that it had set. Behind an injector with a later name, no pod of a lent namespace ever ran | It matches. A pod that has both labels costs a second call |
| A container that the latch stops ends its pod | `getPhase` keeps a pod running while any container does | With `restartPolicy: Never`, a second container, such as Argo's `wait`, waited for ever, and the policy hid the failure | The agent ends a pod that has a log of a container which the gate never saw. NRI's `Synchronize` can't tell it: containerd's `ListContainers` leaves out those that have exited |
| A pod dies at one moment | Each container is its own tree of processes, and a sidecar's exit code does not count in the phase | Past its lease a pod is signalled before it is frozen. A container that read from its sidecar could see the end of its input and exit with 0, and the pod would succeed | Each first process gets SIGSTOP before any is killed |
| A service can preempt a lent pod for whatever it holds | There is no preemption for `resourceClaims` (KEP-5690 is to add it) | A lent pod could keep a device from a service | The field is refused |
| The kubelet restarts a crashed agent at once | `doBackOff` waits 10 s at the second crash, and then doubles that | The keeper killed every lent pod | The container's first process restarts the agent |
| Readiness keeps a rollout from taking a second broker | With `Parallel`, the controller looks only at higher ordinals, so it deletes the highest whatever the others' state | An upgrade that begins with a broker down loses the quorum for a while | [A policy refuses the deletion](../bugs/an-upgrade-took-a-second-broker.md) |

## What holds

| Subject | Checked |
| --- | --- |
| Binding | It takes the UID as a precondition, refuses a pod that is gated, bound or being deleted, and copies the annotations in the same write |
| The scheduler | It tries a nominee first and alone. An extender's error ends the try, and the pod backs off |
| `DisruptionTarget` | The kubelet keeps another's condition. The disruption controller clears one only after 2 minutes on a pod that is not being deleted, and the adapter writes it again before each deletion |
| Jobs | With a failure policy, a pod counts only once its phase is final. The longest backoff is 10 minutes |
| The kubelet's admission | It drops extended resources that its Node lacks, in init containers too |
| A pod's end | The kubelet removes its cgroup only once no container may run, and its volumes are gone. A termination log's text is cut at its end, so the marker stays |
| The webhook's failure | Selectors are matched in the API server before the call, so only pods that asked are refused |
| Resize | A lent pod's goes through `pods/resize`, and is refused. A service counts at the greater of its spec and its status, and containerd calls `UpdateContainer` before it applies one |
| A pod's own `resources` | Defaulting fills only absent requests, so the zeros stay |
| NRI's order | Plugins are called by index, under one lock. An error from `StartContainer` fails the start |
| NRI's timeouts | 2 s for a call, and 5 s to register. A plugin that is late is closed and skipped, which is why the latch is needed. The validator of required plugins is off by default |

The roles and both cgroup drivers are checked by running: the tests give each part only the chart's rights, and `.ci/pods` runs a guest with each driver.

## Left open

- Two schedulers can bind a service and a lent pod to one Node at the same moment. If they then exceed its ephemeral storage or an extended resource, the kubelet rejects whichever it sees second, and that may be the service.
  The services' scheduler sees only bound pods, so any reservation has the same race. A webhook on their bindings would make services depend on Sublet. With no request for disk, lent pods would be placed with no regard for it.
- A pod whose own `resources` request less memory than one of its containers' limits is refused by the API server, in words about a limit that the webhook added.
- A pod that the latch has stopped in part is ended only once its agent has heard from the API server.
