# Placing pods that the real kubelet runs

## The problem

The virtual Node runs one container with no address and no volumes, so Spark and Argo can't use it. A pod on a real Node needs two things that pull apart. Kubernetes' filters must hold, and only
kube-scheduler knows them. Sublet's order must hold too, with teams, quotas, and claims for large pods, and that lives in `placement`, which picks the node itself. A binding can't be undone, so a node
must have admitted the pod first. A spike had shown that an extender can do that last part, and that figures in Node status can't: they bound 126 of 2,000 pods to no room.

## One core, or two

| Option | Outcome |
| --- | --- |
| A second adapter, sharing packages | Not built. A pool has one session, so a cluster could not move over pod by pod. The cursor, the four rules against a second start, and the fence would each have needed a seam |
| **A lent pod is a pod of the same core, with one more stage** | Chosen. "Bound" plays the part that "shown as running" has for the virtual Node, and rules 1 to 4 then hold unchanged |

The virtual Node had a placer for each architecture, with a pod in all of them. A quota would have been counted three times, so it now has one, with the architecture as a constraint.

An admitted pod that is unbound at a takeover could be stopped and queued again. But its binding may still land, and a second admission would then let its containers start twice. So it is bound, once the ledger
says that its id runs. Rule 1 stays whole: a pod gets another id only after a refusal.

## Who picks the node

| Option | Outcome |
| --- | --- |
| The extender picks among the nodes that passed, for whichever pod the scheduler brings | The order is then the scheduler's, and every waiting pod is tried again and again. The spike saw 2,286 writes in 38 s for 3,000 pods |
| The adapter pins its choice in the gated pod's affinity | Affinity can only be narrowed, so a pod whose node fails a filter is stuck |
| **The placer picks, keeps the room, nominates that node, and lifts the gate** | Chosen. The scheduler tries a nominee first, alone. If that fails it filters every node, and the pod goes through the placer again, held to that list |

A gate can be lifted only once, so a wrong guess leaves a pod with the scheduler for good. Two things keep that rare. The adapter watches Nodes, and applies selectors and taints with Kubernetes' own library: otherwise
a tainted node, being the emptiest, would draw every offer. And the scheduler's last list stands for 15 s for all pods of the same wishes, so that they keep their gates while those nodes are full.

"No room" is sent to the scheduler as an error, which it retries with a backoff. We had thought that a pod which an extender finds unschedulable waits for the five-minute flush. [In 1.34 any event wakes it](../bugs/a-tied-pod-was-retried.md).

## Figures

`.ci/kube lent` has a real API server, etcd, kube-scheduler, broker and adapter, and real agents on 5,000 simulated machines. The kubelets are stood in for. All that the adapter hears from the broker is 3 s late,
and services take the memory of 1,500 nodes in the middle of 40 s. The machines' own records are checked against each binding.

On 14 cores that other work had loaded to 70, it started 69 pods a second, and bound none of 7,267 to a node that had not admitted it. Nodes refused 820 requests.

A pod costs the API server 5 writes before its kubelet has it: its creation, the nominee, the gate, the binding and one event. The API server is the limit, at about 58 ms of CPU for each pod on that
machine, beside 12 ms in the scheduler. A profile put 23% of it in the chart's three admission policies, so lent pods now pass through one.

On 32 cores that other tenants kept waiting for a third of the time, it started 155 a second: about 200 before the surge, and 66 in its worst 5 s. The API server used 7.1 cores (46 ms a pod),
the scheduler 1.5, etcd 1.0, and the adapter, the broker and all 5,000 machines together 4.2. So the roofline is the API server's: about 22 pods a second for each core that it gets, with the stand-in kubelet's two writes.
The dip is probably the same limit, since each of 2,937 refusals and 1,497 kills costs several more writes. That was not traced.

Two more runs gave no figure. Both ended with the oldest pods being deleted, as Kubernetes does past 12,500 finished pods, and the test takes any deletion for a kill. The rig now turns that collector off.

## Preferences

| Option | Outcome |
| --- | --- |
| The adapter scores nodes itself | Not built. Affinity for pods and spreading need every pod of the cluster, and a copy of the scheduler's plugins |
| The extender's `prioritize` verb, for every pod | Not built. Each pod would be filtered and scored on every Node |
| **A pod with preferences has no nominee, and the scheduler is given each node with room** | Chosen. Its room stays kept on the placer's node, so quotas and order hold, and moves when the scheduler asks for the binding. Other pods pay nothing. Its rate on 5,000 Nodes was not measured |

## Groups

Two groups that each keep half of the room wait for ever. One group at a time in line would let a group that is over its quota block all others. So every whole group enters the line, but only one may keep
a part of its room; any other gives that back at once. Lifting gates together was not enough either, since a node may then refuse one member. So none is bound until all are admitted. An admission that no kubelet
claims ends after 2 minutes, which bounds that wait with no code here.

A Job's last replacement once waited for ever for peers that had succeeded. Remembering that the group had started would not outlast a takeover, and would let a group that was killed whole start one by one.
So succeeded pods were counted toward the size, but only for their own controller, since the next run of a CronJob has the same labels. That missed peers that had failed for good, or were collected.

| Option | Outcome |
| --- | --- |
| Start any group that has been short for long | Not built. A group whose other pods a quota holds back would start in part |
| Store the count on some object | Not built. The last pod is made after all others have gone, so it would take an object of Sublet's, and a write for each end |
| **Read the Job, every 10 s while its group is short** | Chosen. It is exact, and outlasts a takeover. It also keeps a long Job's group whole, which counting did not |
| **For other controllers, remember what finished, and count failures after 10 quiet minutes** | Chosen. Nothing says whether Argo or Spark will replace a pod |

## A pod in the scheduler's backoff

An offer lifts a pod's gate for good. If the room then goes, the scheduler tries that pod only every 8 s, while newer pods, still gated, are tried the moment that they have an offer.
In the audit, three short pods started each time that the node reopened, and containerd's work for them closed it again within 4 s. An older pod missed its turn for over 6 minutes.

A shorter backoff would cost a filter of every Node each second for each such pod, and only narrow the gap. An update of the pod does not end a backoff. So once a pod has missed an offer, its next
node admits no other pod until the scheduler has come, or 15 s have passed.

## What the tests found

- The model of the core (`lentmodel_test.go`) crashed it on its first seed: the scheduler may ask about a member of a group that is out of line.
- With `managedResources`, the scheduler skips the extender for a pod that requests none of them, and binds it itself. The chart has the scheduler ignore the resources' group instead.
- The webhook's second pass, which the API server makes after any later webhook's change, gave the first container the whole pod's memory as its own limit.
- A wrong guess: pods of 35 GiB would fill simulated nodes. They were killed for their small pages within seconds, so the tests cap each node by policy.

## Left open

- A pod that is tied by an unbound claim to a full node is retried every 8 s, with no write, but each try filters every Node. Thousands of those would slow the scheduler.
