# Services' statuses waited a minute for a frozen adapter

**Found by** the independent test of lent pods. Eight lent pods with a limit on disk succeeded while the adapter was frozen. A service on their node then took 53 s to show as not ready, and 71 s to show as ready.

**Cause.** A kubelet sends one status at a time, and repeats each that fails in every batch. Each of those successes went to `evictions.sublet.example`, and timed out after 5 s.
`ends.sublet.example` had the same fault for a success after a notice, a success after the kubelet's own eviction, and a lost exit code.

**Fix.** Once a pod has been over for a second and shows no end, its agent makes a dry run that the API server sends to an adapter. If that times out, the agent marks all of the node's lent pods.
The webhooks skip a marked pod, and the policy refuses what they would have reviewed, so no success passes unreviewed. The agent removes the marks once a probe is answered. The same script now shows 1 s and 3 s.

| Not chosen | Why |
| --- | --- |
| A shorter timeout | The wait would still grow with the pods, and come again in each batch |
| To let a success pass if the call fails | It may be false |
| To refuse each such success until the adapter has marked the pod | The adapter would have only the ledger to go by, so a pod that succeeds on a node that is cut off from the brokers would run again. A mark would also outlast the adapter that made it |
| To have the adapters say whether they are up | One that is frozen can't, and one that the API server can't reach does not know |

**Left.** Statuses wait behind the calls that are made before the marks, for 5 s each. Nothing marks the pods while the agent is down too, or while the only late pod has a lost container and another that still runs.
The probe may reach another adapter or API server than the kubelet's call. If the agent dies after it has marked a pod, an end that needs review waits for it.

**Cost.** A node with a late end makes a dry run every 4 s. An outage costs two writes for each lent pod of such a node, and its ends show up to 4 s later. The API server tests one more condition at each status of a lent pod, which was not timed.

**Test.** `TestLentPodsEndsAreRefusedWithNoCallWhileTheAdapterIsFrozen`.

**What the independent test of the fix found.** Only the agent removes the mark. With the agent stopped after it had marked a pod, that pod's success was refused although the adapter was back, until the agent returned. It ran once.
The adapter could remove the mark from a pod whose node is silent. That was not built, and no test shows it.
