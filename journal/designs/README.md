# Designs

- [The longest lease is fixed for a ledger's life](a-fixed-bound-on-leases.md)
- [A jump is not a pace](a-jump-is-not-a-pace.md)
- [A new user's check of 0.4.0](a-new-users-check.md)
- [Making the node's rule readable](a-readable-rule.md)
- [A service across the fleet](a-service-across-the-fleet.md)
- [What a short task waits for, and what it costs its node](a-short-task.md)
- [A worst surge for each service](a-worst-surge-for-each-service.md)
- [Accounting for the idle cores, and for the kills](accounting-for-the-idle-cores.md)
- [The client's window](adaptive-window.md)
- [The shape of the API](api-shape.md)
- [Are the ushers safe for services?](are-the-ushers-safe.md)
- [The audit](audit.md)
- [Auditing lent pods](auditing-lent-pods.md)
- [The registry: one set of rows in the ledger and in the authority's file](authority-registry.md)
- [Where the CA's key lives](authority.md)
- [Backing off only when it helps](backing-off-only-when-it-helps.md)
- [The baseline](baseline.md)
- [The baselines, and tuning Koordinator](baselines.md)
- [Whom batch runs as, and what it sees](batch-identity.md)
- [A network of batch's own](batch-network.md)
- [The real-time harness](bench.md)
- [The broker's shell](broker-shell.md)
- [Cache that a service uses, and another cgroup is charged for](cache-that-is-charged-elsewhere.md)
- [Making batch's memory cheap to free](cheap-memory.md)
- [Changes to the checker](checker-changes.md)
- [How the checker is built](checker.md)
- [Checking 0.4.0 from outside](checking-0.4.0-from-outside.md)
- [Checkpoints: one object for each attempt](checkpoints-one-object-for-each-attempt.md)
- [Checks that had been loosened](checks-that-had-been-loosened.md)
- [CI in four rows](ci-in-rows.md)
- [The client under delay and failure](client.md)
- [Clones, rollbacks, pools and closures](clones-and-rollbacks.md)
- [The wait after a cold start, and the longest lease](cold-starts.md)
- [The console: rendered by brokers, and read-only](console.md)
- [The control plane's figures before 0.6.0](control-plane-figures-before-0.6.0.md)
- [The control plane of 0.6.0, at full size](control-plane-of-0.6.0.md)
- [Towards 75,000 starts a second](control-plane-speed.md)
- [What the fixes of 0.3.0 cost](cost-of-0.3.0.md)
- [What the control plane costs](cost.md)
- [Getting the idle CPU to real programs](cpu-harvest.md)
- [Deadlines, and the estimate of a job's end](deadlines-and-estimates.md)
- [A broker that the scheduler can't reach](detours.md)
- [Evicting only the container that fills a disk](disk-eviction.md)
- [Memory that the kernel could drop](droppable-memory.md)
- [Rebuilding the node on an envelope](envelope.md)
- [The ETL beside GNU parallel](etl-beside-gnu-parallel.md)
- [A command inside a running task](exec.md)
- [The executor loads definitions once](executor-loads-once.md)
- [The faults of 842e5b7, and the test for each](faults-of-842e5b7.md)
- [Fewer needless kills](fewer-needless-kills.md)
- [Figures of 0.2.0 and 0.3.0](figures-before-0.4.0.md)
- [Figures on a real kernel before 0.6.0](figures-before-0.6.0.md)
- [The figures of 842e5b7](figures-of-842e5b7.md)
- [Filling the idle cores on a kernel](filling-the-idle-cores.md)
- [The restart rule for five members](five-members.md)
- [Fleet policy: what is on by default, and where it is parsed](fleet-policy.md)
- [Groups that start together](groups-that-start-together.md)
- [Which containers may grow](growth.md)
- [Checking the guards of a pool that overcommits](guards-of-overcommit.md)
- [A request that was held up must not undo a later one](held-up-commands.md)
- [Hollow nodes](hollow-nodes.md)
- [Reports that say where harvest and kills go](honest-reports.md)
- [Heaps that start in huge pages](huge-from-birth.md)
- [Identities, handshakes and settings](identity.md)
- [Jobs, fair share and usage](jobs-and-teams.md)
- [A kernel path for TCP](kernel-network-path.md)
- [Kills for growth that never comes](kills-for-growth-that-never-comes.md)
- [Known run times](known-run-times.md)
- [Running Kubernetes pods on lent capacity](kubernetes-batch.md)
- [Lending beside a kubelet](kubernetes-services.md)
- [Large inputs, and folders](large-inputs.md)
- [Leading by progress](leading-by-progress.md)
- [The ledger's commit path](ledger-commits.md)
- [Electing a leader quickly, and only when needed](ledger-failover.md)
- [Where the ledger keeps its records](ledger-store.md)
- [Leftovers: no guess at who is idle](leftovers-without-guesses.md)
- [Lending the network](lending-the-network.md)
- [The lending rule](lending.md)
- [Placing pods that the real kubelet runs](lent-pods-placement.md)
- [Measuring the harvest beside real programs](measuring-harvest.md)
- [The simulated machine's memory, fitted to a kernel](memory-as-measured.md)
- [The race for memory](memory-race.md)
- [Models of the protocol](models.md)
- [Old data that can't be checked](old-data-that-cant-be-checked.md)
- [One rename for each output](one-rename-for-each-output.md)
- [One rule of admission](one-rule-of-admission.md)
- [The operator's commands: finding a broker, and not doing harm](operator-commands.md)
- [Packages `output` and `scratch`, and what in them looked redundant](output-and-scratch.md)
- [Output at speed, with no polling](output-at-speed.md)
- [Overcommitting CPU](overcommit.md)
- [Staying up under overload](overload.md)
- [The package, and testing the manual](packaging.md)
- [A patience that grows with the work](patience-that-grows.md)
- [Placement under a backlog](placement.md)
- [The node's side of lent pods](pods-on-the-node.md)
- [The price of a kill counts watches, and keeps up with forks](pricing-keeps-up.md)
- [Rules that the first design lacked, and proof that the tests need each rule](protocol-rules.md)
- [The Python client: JSON over urllib3](python-client.md)
- [Python's Executor](python-executor.md)
- [One pool of 250,000 nodes](quarter-million.md)
- [One sync and one round trip for a commit](raft-log.md)
- [Do real programs with large heaps finish?](real-heaps-that-finish.md)
- [How the real host runs, measures and kills](real-host.md)
- [What a real kernel did to the lending rule](real-kernel.md)
- [Real-time services](real-time-services.md)
- [Rebuilding the rule for memory](rebuilding-the-memory-rule.md)
- [Refilling after a surge, and a cheaper agent](refilling-after-a-surge.md)
- [What each release fixed and added, in full](release-notes-in-full.md)
- [Running virtual time on many CPUs](replay-time.md)
- [Replies of real object stores](replies-of-object-stores.md)
- [The restart gate](restart-gate.md)
- [Restarts are not surges](restarts-are-not-surges.md)
- [Results and checkpoints](results-and-checkpoints.md)
- [Caps, retries and the revival of a job](retrying-a-job.md)
- [Flaky tests, and a reading against the libraries](review.md)
- [Running the ushers on a node](running-the-ushers.md)
- [Large fleets, under faults](scale.md)
- [The scheduler's queue](scheduler-queue.md)
- [The key of the queue's secrets](secrets-key.md)
- [The seeded search](seeded-search.md)
- [Seeing a task: attempts, live figures and specs](seeing-a-task.md)
- [Shares under overcommit, and recent use](shares-and-recent-use.md)
- [An outage of ten seconds](short-outages.md)
- [Leaving a silent broker](silent-broker.md)
- [The simulated machine: the gaps in its rules, and its speed](simulated-machine.md)
- [The simulator counts threads, and sweeps are dear](simulator-defaults.md)
- [Admitting by the room for small pages](small-pages-admission.md)
- [Speed on one machine](speed.md)
- [One clock for a bad spell](spell-clock.md)
- [One program for each role](split-the-program.md)
- [A driver beneath the part that limits and kills](split-the-runner.md)
- [Spreading batch's threads](spreading-batch.md)
- [Keeping the kernel's locks from stopping the agent](stalls.md)
- [Standard input for `sublet run`](standard-input.md)
- [Holding a service's start](start-hooks.md)
- [Why kills were seen late at 100,000 nodes](surge.md)
- [Task ids and keys](task-ids.md)
- [The CPU rule with ushers](the-cpu-rule-with-ushers.md)
- [The Helm chart](the-helm-chart.md)
- [The machine's tables](the-machines-tables.md)
- [The queue's packages, and a task's phase](the-queues-packages.md)
- [The rush on a kernel: its tail, and three ways to harvest more of it](the-rush-on-a-kernel.md)
- [Batch gets a file system of its own](the-scratch-disk.md)
- [Tickets: every call is safe late, and twice](tickets.md)
- [Typed causes of ends, and one capability level](typed-ends.md)
- [Images run as their own users](user-namespaces.md)
- [The ushers' mechanism](ushers.md)
- [veth and NAT in place of the gateway](veth-and-nat.md)
- [A starved lab calls its run void](void-runs.md)
- [What lent pods assume of Kubernetes and containerd](what-lent-pods-assume-of-kubernetes.md)
- [What the fixes of 0.5.0 cost on hot paths](what-the-fixes-of-0.5.0-cost.md)
- [Where the time goes](where-the-time-goes.md)
- [Zones of brokers and nodes](zones-of-nodes.md)
