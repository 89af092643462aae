# What each release fixed and added, in full

The changelog keeps upgrade steps, breaks, security and a few more lines for each release. These are the longer lists that it had until 0.5.0.

## 0.5.0

### Fixed in 0.5.0

| Part | What could go wrong |
| --- | --- |
| The log | A restart after a failed sync lost all later writes at the next reboot. A changed bit in a snapshot's `meta.json` dropped writes. One disk from before a restore, a rollback or a growth overwrote or forked the others. An old disk, a deposed or removed leader, or a damaged queue log left a member or the cluster stuck. On slow disks an election could take over 30 s. If all members stopped just after the first write since a rollback, a disk from before could undo it. A pre-vote that waited while a vote was saved split an election |
| The ledger | An election hid a rollback. A node that linked but never sent its state kept dead containers `running`. A dead scheduler's heartbeats renewed leases for too long. So did an outage, for containers whose node had changed pool. A node that came back without its containers waited twice. A repeated request made a node refuse the next start |
| Operating | A slow broker took work after `cordon`, `drain` or `stop` had returned. A held-up request undid a later `stop`, secret, cancel or retry. A backup lost its name with the power. `--salvage` converted its source. `ok-to-stop` and `schedulers` passed over dead members. `agent remove` left services real-time. After a restore, `drain --wait` called a busy node empty. An empty `--metrics` listened on every interface. The console's work gained was too high, and `check` could report `overlent` falsely. During a reboot, batch ran on with no keeper, even after it was reported lost |
| The queue | An older scheduler ran jobs that it misread. `job retry` revived a cancelled task of another job, and after a restore ran a task twice or lost its success. A failed task lost output that had been read. A team's former member could still `exec`. A scheduler that lost large packets, or knew only dead brokers, kept the lead. A retry could swallow a `job cancel`. After a restore, a later step ran beside the one that it waits for. A refused task did not say for what. Room that was taken passed for free on a node that had changed pool. A restore took the scheduler's own stop for a cancel, and miscounted the tries after a `job retry`. A restore kept a step's success though the job before it had failed or ran again. A retry of another job revived a task that 0.4.0 had cancelled. A backup that was written over the queue's folder raised no alert. After a restore that lost a `job retry`, `--max-running` was passed |
| Groups | A dead node or `--max-memory` failed one for good. A member that killed itself ran without end. A group blocked an urgent task. Its restart spent retries. A restore of the ledger failed it, and one of the queue revived it. One failed for good when a node refused a member |
| Teams | **Security:** a copy of the CA from the middle of a rotation brought back trust in the dropped CA. A former member kept its tasks' input and output. A `visible` folder inside a `shared` one could be written. One team could fill the store or the gateway, or close nodes with refused tasks |
| Saving results | **Security:** `run` and `job fetch` wrote through a link that a task had left. A failed or killed save, or the part of a killed task, replaced a whole result. A private folder or file became readable. A task that was cancelled before its command began passed for one that had run. An output replaced a pipe, a socket or a device. `job fetch` kept only one of two outputs with the same local name, and now exits 1 |
| Input | A file that changed was cut. A short pipe was read twice, and a slow one not at all. Ctrl-C ended an exec's input. An indexed file became its folder |
| The executor | Calls shared one object, and a forked child shifted the results. A function, its arguments and the `initializer` each saw their own globals. A result rewrote the caller's class. A call found the `initializer`'s object changed, and the script's other globals reset. A script's `NamedTuple` failed with cloudpickle 2.2.0. After `from random import random`, tasks drew the same numbers. **Security:** after `from os import environ`, the caller's variables went with the job. A result put an empty class in a base's registry. With cloudpickle 3, one with `__slots__` could not be read |
| Clients | Python's `exec` cut non-blocking input, and repeated output. Many waiting threads starved the rest. `exec` died behind a pager. A shell with a terminal missed the end of its input. `job show` lacked the addresses of ports. A call for `exec`, input or logs waited 10 s after its node's link had closed |
| The store | A proxy's page or an error passed for a write or a listing. A damaged checkpoint was restored. A scheduler used another cluster's store. Lost output read as an outage. One pool restored and deleted another's checkpoint. A checkpoint was dropped at `over_disk`, or if a file had many holes. A new submission mended only a few damaged chunks. An agent overwrote the id of a store that was just being mounted. A secret's file could be saved in a checkpoint. Output that had gone with its index still read as an outage. A restore could miss a save that ended just as it looked |
| A task's end | The survivors of a kill for memory committed a cut checkpoint, or let an exec exit 0. A killed leftover left a success with cut output. A full limit of PIDs, or XFS's preallocation, gave the wrong end. A restart of the agent extended a notice. On XFS, a disk that was full for a moment went unnoticed. Patience counted from up to 20 s early. A kill for patience gave no notice, and now gives up to a quarter of that patience. A leftover server's filter was killed with the output that it held. A jump of the node's clock could pass a cut checkpoint |
| A task's files | A disk inside a `shared` folder was missing. A checkpoint hid the image's files. An input took an image's folder from its users. Mono printed about the idle policy. A program with AddressSanitizer linked in did not start. A hard link across the checkpoint folder failed the task |
| The network | A reset overtook the bytes before it, so a task succeeded with a cut upload. With `tun`, an aborted upload looked whole. Closed connections used up a task's 1,024. Keep-alives were the gateway's, slow DNS answers were dropped, and a task's port could be taken. An early abort, or a write to a server that had closed, lost acknowledged bytes. So did an abort on the node, as by `ss -K`. A host that was down seemed to refuse. One flow of datagrams could hold 134 MiB of the gateway |
| Images | A loss of power left layers cut on Btrfs. A mirror made an outage final. A `VOLUME` was missing, and an empty entry point failed |
| Services | Batch with many processes, shared mappings, files or sockets kept a service from its memory for seconds. Deleting scratch space slowed it. Before Linux 6.18, squeezed batch held the kernel's locks for seconds, and before 5.19 its files' names stayed. Pods' holds added up beside another NRI plugin. A costly exit during a surge made a service late. The keeper's last kills could join into a slowdown of over 2 s. Batch's dirty pages kept a service from its memory for up to 14 s. A unit's own `ExecStartPre` ran before its hold. With a frozen agent, the keeper's kills for a new service prolonged the last one's wait |
| Needless kills | A task that filled a disk quickly took its neighbours along. A new node killed containers that had waited a second. Nodes kept starting work that the same cause would kill again. After a restore of the ledger, an agent that was a moment late lost the containers that the backup knew. The keeper took one quick allocation of a service for seconds of such growth. Two surges a few minutes apart closed an idle node for an hour. One small container kept a nearly empty node closed for five minutes |
| Lent pods | One that had succeeded was deleted and run again if its kubelet was late. One that exited 0 on a notice completed its Job. Groups waited for ever, started in part, or broke an anti-affinity. One that exited 0 as its kubelet evicted it succeeded. An `OnFailure` container ran again after its success. `helm upgrade` took down a second broker. One lost its exit code and its last output while containerd was down. Their disks went unwatched. One that a volume tied to a full node was tried every 8 s. On older kernels, one stopped yielding the network after 2,047 addresses. They were not held to batch's bound on dirty pages. After a restore of etcd, an admitted pod stayed `Pending` with its room. A kill of a finished pod's sidecar failed its Job |
| The virtual Node | A pod ran on past a new NetworkPolicy. A takeover ignored priorities. An operator's taint was ignored. A pod showed the adapter's times. Another scheduler's pod could not be deleted. On cgroup v1, many busy threads under a small CPU limit were paused for up to a minute |

### What the fixes cost

- Changes of policy, closures, secrets, cancels and retries take one more round trip. A server needs up to 40 MB free to start after a crash. Each scheduler exchanges 9 KiB a second with a broker.
- A task whose many processes map much memory needs a roomier node, and its end says so. On a busy node, output and checkpoints are slower: up to ten times, beside a service that uses 72% of 2 cores. Such a node takes no work while it is behind with deleting files.
- A task that aborts an upload to a server that has stopped reading can keep its room for 6 minutes.
- An agent with `CAP_SYS_RESOURCE` harvests 0.04 to 0.09 less of the idle CPU from tasks with few threads.
- An attempt that is writing its checkpoint as the kernel kills it for memory loses its progress.
- Each new image layer waits for a sync of its file system. While a mirror is down, a wrong image name takes five minutes to fail.
- An executor unpickles its function for each call: 2,000 calls that read a table of 100,000 entries in the script took 21.5 s, and 0.6 s before. An exec on a pipe takes 0.2 s more.
- A group fails only once all of its members have stopped. A group of lent pods that has waited starts up to 16 s later.
- Nodes leave more room for surges, which costs up to 11% of the simulated harvest. Beside memory that keeps jumping, one finished half as many tasks.
- Before Linux 6.18, batch can be over its CPU grant, at idle priority, while a service's thread is stuck in the kernel. Looking for those takes up to 1.6% of the CPU while batch is squeezed.
- Once a gateway's buffers hold 224 MiB, containers with over 64 stalled connections are reset, and run again. A rename into a folder between a `shared` and a `visible` one gives `EXDEV`.
- A task that writes to a server that has reset, and then reads nothing for 5 s, loses the rest of its reply, with an error.
- For about 36 s after a restore of the ledger, no `drain --wait` ends. The console's work gained starts afresh once every broker is upgraded.
- If a node is costly to empty, its keeper begins after about 4 s of the agent's silence. An election takes one more commit.
- Where services have requested nearly all memory, or could do so behind a start hook or a kubelet, tasks and lent pods write at their disk's speed. So does long output. One that keeps rewriting a large file can be 50 times slower. The agent syncs the disks of `state-dir` and of `shared` folders.
- The success of a lent pod that has a limit on disk shows only while an adapter is up. The virtual Node lists the NetworkPolicies of each namespace in use every 2 s.
- Beside an `initializer` that shares a changeable object, each call that fills a cache of its own, or sets an attribute of its method's object, takes a task: 150 such calls took 17 s, and 1 s before. A call with its own table of 100,000 entries takes 48 ms, and 18 before.
- As the ledger takes up format 5, stops wait until one of its leaders has lasted 6 s. While no broker answers, each change of the queue takes two more syncs, which slows submissions by 15%. A refused upload waits up to a minute for its chunks to be deleted.
- A member that missed an election which nobody won may wait 2 s longer to stand. With a late agent, a rollout kills more batch. If the scheduler of lent pods is down for a minute after a restore of etcd, pods that it had bound are deleted.
- While an adapter is silent, agents mark lent pods `sublet.example/AdapterSilent`, and their ends show up to 4 s after it is back.

[The journal](what-the-fixes-of-0.5.0-cost.md) has the timings of the hot paths.


## 0.4.0

### New

- `run` has `--file`, `--stdin` and `--output`. The API can [stream a container's input](../../proto/sublet/v1/input.proto).
- `bench-programs` gives harvest, tail and needless kills from one run, and says where the rest of the idle CPU went. Reports have `turnaround`.
- [Any pod](../../docs/pods.md) runs on lent capacity under its node's own kubelet, with one label. A [Helm chart](../../docs/helm.md) installs everything.
- The ledger and the queue run with five members, and grow from three under load. Members, brokers and nodes have a `zone`, and the status commands say what losing one would cost.
- A task can have its own `--patience`, [select nodes or spread over zones](../../docs/jobs.md#choosing-nodes). `explain`, `nodes`, the console and metrics show the containers that wait for CPU.
- The scheduler learns a job's pages from its first tasks, and what does not fit waits. A pool that states its `worst_surge` [lends more](../../docs/envelope.md) in small pages.
- A service can opt in to real-time priority, with `realtime=yes`. Batch's uploads yield the network to services.
- [Jobs](../../docs/jobs.md) have ranges, `--max-running`, `--max-memory`, `--after-any`, `--together`, `--finish-by` with an estimate of their end, and `job retry`.
- [`job show` and `task show`](../../docs/attempts.md) give each attempt's end, CPU and peak memory. [`exec`](../../docs/exec.md) enters a running task.
- [Folders and large files](../../docs/files.md) go in and out through the store, once the schedulers have the `store` setting. Teams have [named secrets](../../docs/secrets.md), tasks have [ports](../../docs/network.md), and Python has an [Executor](../../docs/executor.md).
- The console shows a task's attempts and output. Its first page says what work was gained and whether services were hurt, for the last hour and day. `usage` has `--last`.
- `registry-hosts` gives nodes mirrors and plain-HTTP registries. A container's `/proc/meminfo` shows its request.
- [Examples](../../examples) of an ETL, a Dask cluster, a Python `map`, and an image that installs a package.
- A script that can't start says why: CRLF line endings, a byte-order mark, no `#!` line, or a missing interpreter.
- `run`, `job wait` and `logs -f` hear of starts, lines and ends at once.

### Fixed in 0.4.0

- **Zones.** A leader that could not commit, behind a wrong MTU or on a slow disk, kept the lead until all batch was killed. One cut link stopped placement. Packet loss caused elections. After a short outage, a node that relinked before the scheduler killed everything.
  After a run of other faults, a lost zone's agents took over 4 s to move. In the Go client, one request for a node with no grant failed all others for good.
- **Lending.** A spike of the services' CPU killed containers, and grants flapped under a load that swings. A small jump of their memory emptied a full node. A new service was held for longer than it needed.
  Heartbeats that the network had held up let a grant grow after its scheduler had died.
- **Sharing.** Containers were killed for dirty pages and cache that the kernel could drop. With no store, one team's long output held up the others.
- **Commands.** `timeout N sublet run`, and a closed terminal, left the task running. `run` exited 125 after a success if an agent or the only broker was away for 5 s. Two demos that started together could fail with `text file busy`.
- **Results.** A task could run on an image layer whose write had failed. One output that could not be kept cost the others. Damage in a store was read as output. A download that its server reset could end as if it were whole.
- **The store.** A proxy's 404 lost a checkpoint in silence, a late request could replace a newer one, and a lost mark refused a save. Throttling, or a slow completion of an upload, ran a finished task again.
  No node lent on a store that answers a delete with 200 or 404.
- **The queue.** Two short outages of a node ran a finished task again. A task's id could be used twice after the clock was put back. A failed read of the disk's free space stopped the scheduler.
- **The ledger.** A `stop`, `resume`, `cordon`, `drain` or change of policy that was held up could undo a later one. After a rollback, a running container could be reported `node_lost`.
  A scheduler or agent that slept through a restore could make a sound ledger declare a rollback.
- **Nodes.** Two clones on one kernel took turns with a node's name; the second is refused, and `status` names it. A task that fills a disk is evicted alone, [in most cases](../../docs/node.md#a-short-disk). Heap that a program used again after `MADV_FREE` was lent on a node with locked files.
- **Trust.** `pki revoke` ends all that a name has enrolled, also after the CA and the ledger were both restored. A restore of the CA frees no node's name. An authority that is cut off gives a revoked certificate no working successor.
  A password typed into an image's name reaches no end, backup or log.
- **Kubernetes.** The adapter could read NetworkPolicies from an API server's stale cache.


## 0.2.0

### New

- **A new lending rule.** A node lends only memory that it could take back in time from any surge within the services' requests, with the agent or the keeper alone.
  It makes batch's memory cheap to free, with huge pages. Start hooks, for systemd and containerd, hold a new service until there is room for it.
- **More of a service is protected:** its hot file cache, its exclusive cores and NUMA nodes, and its disks. Probes can use TCP, a program or a Prometheus metric, and a `target` needs none.
- **[Jobs](../../docs/jobs.md).** `sublet job` submits up to a million tasks at once, with files in and out, retries and dependencies. Teams have weights, quotas and a highest priority.
  `explain task` says why a task waits, and `usage` what was delivered, lost and left idle. The console shows them, and there is a [Python client](../../docs/python.md).
- **Three schedulers** replicate the queue (`--replicas`, `sublet schedulers`). Tasks have an owner and times. The role `submitter` sees only its own.
- **Input, output and checkpoints.** Specs take `stdin`, `split_stderr`, `outputs` and `checkpoint`. A job's results outlive their node: in a `store`, which is a folder or S3, or else in the scheduler's queue. Ends carry CPU and memory used.
- **Failover.** Agents leave a frozen or cut-off broker in about a second. With one member of the ledger down, a second can restart. A damaged member copies the ledger again by itself. A ledger whose disks were all put back is noticed.
- **Operating.** `nodes --missing`, `--sort` and `--shrinking`; ends with times; a console that refreshes in place, and fits a phone. Commands can close 250,000 nodes, and `stop` waits behind nothing.
  Settings read `500m`, `4GiB` and the like, and CSVs as spreadsheets save them.
- **Kubernetes.** Pods choose their architecture, so a pool may mix amd64 and arm64. Nodes can run the kubelet's credential providers.
- **Cost.** Brokers and members take less CPU and memory, and a large ledger restarts sooner.
- **Testing.** `bench-programs` runs real services beside real batch. `search --hostile`, and the baseline `cpu.idle`.

### Fixed

- A launcher's crash passed for the command's exit code 2, and output that a disk refused or lost for a success. Both are now `node_fault`, so the task runs again.
- Task ids were used again after a queue was lost or restored.
- Containers could not see their own cgroup, so Java ignored their limits.
- A node that could start nothing went on taking work, and small or busy nodes lent far too little.
- Clients kept their connection to a revoked broker.

