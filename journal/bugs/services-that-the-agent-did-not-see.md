# The agent and doctor saw other services, and other CPUs, than there were

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With rules for `apps/db` and `apps`, the agent counted 256 MiB of requests, and `doctor` 2,304 | A cgroup that held or lay in another rule's was dropped, so that no use would count twice. `doctor` had a sum of its own | Both count, and the outer one's use is what the inner ones leave. `doctor` runs the agent's search | `TestNestedRulesBothCountAndShareNoUse`, `TestDoctorCountsTheServicesThatTheAgentDoes` |
| `doctor` failed a node that the agent then lent | Its cgroup was missing from an optional hierarchy. The agent makes that, and the trial did not | The trial runs beside any node that is not in every hierarchy | `TestDoctorPassesANodeThatIsNotYetInAnOptionalHierarchy` |
| Under `strict-cpu-reservation`, CPUs that no pod may use stood in for the pods' spare cores | They were capacity | A cpuset that is larger than its pod's request is the kubelet's shared pool, and only that is capacity | `TestCPUsThatTheKubeletKeepsItsPodsOffAreNoCapacity` |
| A frozen agent left without a word when its starter exited | The kernel sends SIGHUP to a stopped process whose group is orphaned | The agent catches it and goes on, and logs the signal of each stop. Ignoring it would pass to its children | `TestTheAgentOutlivesAHangupAndNamesTheSignalThatStopsIt` |

**Passed over.** Refusing nested rules would stop agents whose settings ran before, and a wildcard can come to nest at any time. Counting the outer request alone would lose its pressure, and count its use twice.

The union of all cpusets in a pod can't find the reserved CPUs, since the sandbox is not pinned. The kubelet's settings name them only if they were given as a list, and the keeper does not read those.
Services outside Kubernetes are left as they were: one that is held to 4 CPUs of 64 would otherwise leave 60 idle.
