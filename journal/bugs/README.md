# Bugs

- [A queue's backup from before the upgrade raised no alert](a-backup-from-before-the-upgrade-raised-no-alert.md)
- [A backup lost its name with the power](a-backups-name-was-not-synced.md)
- [A full or hung disk wedged the queue](a-bad-disk-wedged-the-queue.md)
- [The restart of a busy agent passed for a copy of its machine](a-busy-agents-restart-passed-for-a-clone.md)
- [Reading a running task's output did not return](a-busy-log-never-ended.md)
- [A busy thread hid behind idle ones](a-busy-thread-hid-behind-idle-ones.md)
- [An executor's call got the caller's environment](a-call-got-the-callers-environment.md)
- [A call had two copies of the script's globals, and its result rewrote the caller's class](a-call-had-two-copies-of-its-globals.md)
- [A call to a node outlived its link](a-call-to-a-node-outlived-its-link.md)
- [With `network: host`, an outgoing call took a task's port](a-call-took-a-host-tasks-port.md)
- [A group that is cancelled just after an upgrade runs again at a restore](a-cancel-during-an-upgrade-loses-its-reason.md)
- [A cancel from before the upgrade was revived](a-cancel-from-before-the-upgrade-was-revived.md)
- [A cancel was lost beside a retry](a-cancel-was-lost-beside-a-retry.md)
- [A carriage return split a line of `--tasks`](a-carriage-return-split-a-task.md)
- [A checkpoint folder hid the image's files](a-checkpoint-hid-an-images-files.md)
- [A checkpoint's folder came back with mode 755](a-checkpoint-lost-its-mode.md)
- [A checkpoint was dropped, or held a secret](a-checkpoint-was-dropped-or-held-a-secret.md)
- [A checkpoint with many holes was never saved](a-checkpoint-with-many-holes-was-dropped.md)
- [A clock that was put back with the queue's folder repeated ids](a-clock-that-was-put-back-repeated-ids.md)
- [A clone took a live node's name](a-clone-took-a-live-name.md)
- [A conflict crashed a later session](a-conflict-crashed-a-later-session.md)
- [A pod ran twice when its start was tried again at a broker of another release](a-conflict-was-taken-for-a-refusal.md)
- [A crash loop blocks a start](a-crash-loop-blocks-a-start.md)
- [A cut-off broker lifted a team's quota](a-cut-off-broker-lifted-a-quota.md)
- [A cut only delayed a test's appends](a-cut-only-delayed-a-tests-appends.md)
- [A scheduler with a damaged log never started again](a-damaged-queue-log-was-not-copied.md)
- [A Dask query stalled after all workers were killed](a-dask-query-stalls.md)
- [A deadline fell on a command that had exited](a-deadline-fell-on-a-command-that-had-exited.md)
- [A dearer step starved the bench's agents](a-dearer-step-starved-the-bench.md)
- [A deleted file passed for a surge](a-deleted-file-passed-for-a-surge.md)
- [A Deployment made failed pods without end, and a resized pod waited for ever](a-deployment-flooded-and-a-resized-pod-waited.md)
- [A deposed adapter failed its successor's pods](a-deposed-adapter-failed-pods.md)
- [A deposed leader never caught up](a-deposed-leader-never-caught-up.md)
- [A detached task succeeded, and its log was lost with its node](a-detached-tasks-log-was-lost-with-its-node.md)
- [One disk from before a restore erased the other two](a-disk-from-before-a-restore-erased-the-others.md)
- [A file system inside a shared folder was missing in tasks](a-disk-inside-a-shared-folder-was-missing.md)
- [A host that was down seemed to refuse](a-down-host-seemed-to-refuse.md)
- [A download ran on a service's own core](a-download-ran-on-a-services-own-core.md)
- [A failed mount at a path of its own passed for a new store](a-failed-mount-at-a-new-path-passed-for-a-store.md)
- [A failed pull showed secrets to viewers](a-failed-pull-showed-secrets.md)
- [A failed read of the free space stopped the scheduler](a-failed-read-of-free-space-stopped-the-scheduler.md)
- [After a failed sync, later writes rested on a hole in the log](a-failed-sync-left-a-hole-in-the-log.md)
- [A failed task lost the output that had been read](a-failed-task-lost-what-was-read.md)
- [A task succeeded with zeros for its output after its disk had failed a write](a-failed-write-gave-zeros.md)
- [A task that filled a disk quickly got its neighbours killed](a-fast-filler-killed-its-neighbours.md)
- [A fetch saved one output over another](a-fetch-saved-one-output-over-another.md)
- [In an image, a spec's file was missing, or replaced a checkpoint's](a-file-was-missing-in-an-image.md)
- [A lent pod that had succeeded was deleted, and ran again](a-finished-pod-was-deleted-after-an-outage.md)
- [A folder of inputs replaced a restored checkpoint](a-folder-replaced-a-checkpoint.md)
- [A forgotten container's log was out of reach](a-forgotten-containers-log-was-out-of-reach.md)
- [A submitter who had left a team could still enter its tasks](a-former-member-could-exec.md)
- [A former member kept its tasks' input and output](a-former-member-kept-its-tasks-streams.md)
- [A frozen disk cost a checkpoint](a-frozen-disk-cost-a-checkpoint.md)
- [A frozen node's unread output paused placement](a-frozen-node-pauses-placement.md)
- [A scheduler on a full disk called its folder damaged](a-full-disk-was-called-damaged.md)
- [A disk that was full, or put back, gave a success](a-full-or-put-back-disk-gave-success.md)
- [A container at its limit of processes lost its waiter](a-full-pid-limit-killed-the-waiter.md)
- [A group and an urgent task blocked each other](a-group-and-an-urgent-task-blocked-each-other.md)
- [A group blamed the wrong member](a-group-blamed-the-wrong-member.md)
- [A group misread Sublet's own stops](a-group-misread-its-own-stops.md)
- [A group of pods kept its room in a pool that had become too small](a-group-of-pods-kept-room-in-a-shrunken-pool.md)
- [A group's pod waited for ever for a Job that was complete](a-group-waited-for-a-finished-job.md)
- [A group's pod was bound against a required anti-affinity](a-group-was-bound-against-an-anti-affinity.md)
- [A group never started if one pod had to run beside another](a-group-with-an-affinity-never-started.md)
- [A task that half-closed lost the end of its reply](a-half-closed-task-lost-its-reply.md)
- [An input's hard link across the checkpoint folder failed the task](a-hard-link-across-the-checkpoint-folder.md)
- [A held-up heartbeat grew a grant](a-held-up-heartbeat-grew-a-grant.md)
- [A hung disk held up a replica's copy for ever, and a lone member's looked well](a-hung-disk-held-a-copy-and-looked-well.md)
- [A store's mount that hung took a broker's threads](a-hung-mount-leaked-a-brokers-threads.md)
- [A job came back from the store in another state](a-job-came-back-in-another-state.md)
- [A Job that was deleted and made again started a part of its group](a-job-made-again-started-in-part.md)
- [A kept node was never given up](a-kept-node-was-never-given-up.md)
- [A kill for memory named no service](a-kill-named-no-service.md)
- [A kill of a sidecar failed a Job whose success already showed](a-kill-of-a-sidecar-failed-a-finished-job.md)
- [A kill took the place of the result of a pod that had finished](a-kill-took-the-place-of-a-pods-result.md)
- [A kill during a member's first start left a folder that was called damaged](a-killed-first-start-read-as-damage.md)
- [A task succeeded although a leftover was killed in mid-work](a-killed-leftover-cut-a-success.md)
- [A killed pod's output went into an event](a-killed-pods-output-was-in-an-event.md)
- [A kubelet that died in a container's start failed the pod's Job](a-kubelets-death-failed-a-job.md)
- [A pod that its kubelet evicted completed its Job](a-kubelets-eviction-completed-a-job.md)
- [A lapsing lease emptied a busy node at once](a-lapsing-lease-emptied-a-busy-node-at-once.md)
- [A group with nine pods for one node never started](a-large-group-of-pods-never-started.md)
- [An agent that is often late starves batch, and blamed the services](a-late-agent-starves-batch.md)
- [A late note of a commit left all members waiting for a person](a-late-note-of-a-commit-stopped-the-cluster.md)
- [A late request undid a secret, a retry or a stop](a-late-request-undid-a-later-one.md)
- [A stop that was held up undid a later resume](a-late-stop-undid-a-resume.md)
- [After a restore, a later step ran beside the first](a-later-step-ran-beside-the-first.md)
- [A ledger that was founded again lent at once](a-ledger-founded-again-lent-at-once.md)
- [A lent pod could add capabilities that reach the machine](a-lent-pod-could-add-any-other-capability.md)
- [A lesser pod went first](a-lesser-pod-went-first.md)
- [A lifted taint ignored priority](a-lifted-taint-ignored-priority.md)
- [A program with AddressSanitizer linked in stopped at its start](a-linked-in-sanitizer-stopped-the-program.md)
- [A restore missed a save that ended during its listing](a-listing-missed-a-save.md)
- [Loading a call overwrote the globals of an initializer's thread](a-load-overwrote-a-threads-globals.md)
- [A log that was cut to one page was not copied again](a-log-of-one-page-was-not-copied-again.md)
- [A long fault of the store cost a checkpoint](a-long-store-fault-cost-a-checkpoint.md)
- [A long stream lost its start](a-long-stream-lost-its-start.md)
- [A lost mark cost a running attempt its save](a-lost-mark-cost-a-running-attempt-its-save.md)
- [A restore that lost a retry passed `--max-running`](a-lost-retry-passed-max-running.md)
- [A member could not be moved to a new address as the manual said](a-moved-member-was-never-ok-to-stop.md)
- [A moved node's containers had the wrong pool's lease](a-moved-node-had-the-wrong-lease.md)
- [A moved node's containers obeyed the wrong pool](a-moved-nodes-containers-obeyed-the-wrong-pool.md)
- [A script's named tuple broke an executor's call](a-named-tuple-broke-an-executors-call.md)
- [A new CA under the old subject left the old one's connections open](a-namesake-ca-kept-old-connections.md)
- [A new set of CPUs passed for a resize](a-new-cpuset-passed-for-a-resize.md)
- [Adding a submitter to a team gave its older tasks a second copy of that team's quota](a-new-member-doubled-a-quota.md)
- [A new node killed containers that waited a second for room](a-new-node-killed-newcomers.md)
- [A new service started behind the keeper's backlog](a-new-service-started-behind-the-keepers-backlog.md)
- [A node with little free memory never got its reserve back](a-node-never-got-its-reserve-back.md)
- [A node saved a secret's file in a checkpoint](a-node-saved-a-secrets-file.md)
- [A node that only said hello was never lost](a-node-that-only-said-hello-was-never-lost.md)
- [A node with a hung disk went on lending](a-node-with-a-hung-disk-went-on-lending.md)
- [A node that could not write logs went on taking work](a-node-without-logs-stayed-open.md)
- [A node's trouble with layers failed tasks for good](a-nodes-trouble-with-layers-failed-tasks.md)
- [A notice killed the program behind a shell](a-notice-killed-the-program-behind-a-shell.md)
- [A notice let a shell take its next step](a-notice-let-a-shell-take-its-next-step.md)
- [A paused node blamed its disk](a-paused-node-blamed-its-disk.md)
- [A pod blamed a Secret that was there](a-pod-blamed-a-secret-that-was-there.md)
- [A pod ran on after its exit](a-pod-ran-on-after-its-exit.md)
- [A pod ran past a new NetworkPolicy](a-pod-ran-past-a-new-policy.md)
- [A lent pod that never started was recorded as exited](a-pod-that-never-started-had-exited.md)
- [A pod that signalled itself ran for ever](a-pod-that-signalled-itself-ran-for-ever.md)
- [A pod could use up its link's tables of filters](a-pod-used-up-its-filter-tables.md)
- [A pod's CPU limit was ignored](a-pods-cpu-limit-was-ignored.md)
- [A pod's times were the adapter's](a-pods-times-were-the-adapters.md)
- [A private output was saved open to all](a-private-output-was-saved-open-to-all.md)
- [A queue's damage went unseen](a-queues-damage-went-unseen.md)
- [A race killed sheltered containers](a-race-killed-sheltered-containers.md)
- [A reclaimed pod that exited with 0 on SIGTERM completed its Job](a-reclaimed-pod-succeeded-on-its-notice.md)
- [A refusal named no cause](a-refusal-named-no-cause.md)
- [A refused input fills the quota](a-refused-input-fills-the-quota.md)
- [A refused member failed its group](a-refused-member-failed-its-group.md)
- [A refused pod waited for ever](a-refused-pod-waited-for-ever.md)
- [`job submit` said that it was refused, and the job was added](a-refused-submission-was-added.md)
- [A refused upload kept the chunks that were on their way](a-refused-upload-kept-its-chunks-in-flight.md)
- [An attempt began from nothing when the store's mount went during its wait](a-remount-hid-a-checkpoint.md)
- [A removed leader took the news along](a-removed-leader-took-the-news-along.md)
- [A pool that had left the policy could not be stopped](a-removed-pool-could-not-be-stopped.md)
- [A pool that was removed while stopped showed as stopped for ever](a-removed-pool-stayed-stopped.md)
- [A repeated request held room](a-repeat-held-room.md)
- [A repeated delete took the next attempt's mark](a-repeated-delete-took-the-next-mark.md)
- [A repeated submit lost its key](a-repeated-submit-lost-its-key.md)
- [A replica's copy filled the others' disks, or never finished](a-replicas-copy-never-finished.md)
- [A task succeeded, and the queue deleted its output](a-rerun-lost-its-output.md)
- [A reset overtook a reply](a-reset-overtook-a-reply.md)
- [A reset overtook an acknowledged upload](a-reset-overtook-an-upload.md)
- [An agent that restarted while its mount was gone dropped a save](a-restart-with-the-mount-gone-dropped-a-save.md)
- [A pod that its kubelet tried to start again was awaited for ever](a-restarting-pod-was-awaited-for-ever.md)
- [A restore kept a step of a failed job](a-restore-kept-a-step-of-a-failed-job.md)
- [A restore turned a job's cancel into cancels of its tasks](a-restore-made-a-job-cancel-revivable.md)
- [A restore misjudged a group's members](a-restore-misjudged-a-groups-members.md)
- [A restore of the ledger counted old ends as new](a-restore-raised-work-lost.md)
- [A restore ran a job beside its clean-up](a-restore-ran-a-job-beside-its-clean-up.md)
- [A restore gives a failed task one more try](a-restore-reruns-a-failed-task.md)
- [A restore that the ledger could not see raised no alert](a-restore-that-the-ledger-could-not-see.md)
- [A restored CA trusted the one that was dropped](a-restored-ca-trusted-the-dropped-one.md)
- [After a restore a node passed for a copy, and its tasks had two containers](a-restored-node-passed-for-a-copy.md)
- [A restored queue did not know of a retry](a-restored-queue-did-not-know-of-a-retry.md)
- [A restored queue guessed why a container was stopped](a-restored-queue-guessed-at-stops.md)
- [An executor's result made a spare class, or could not be read](a-result-made-a-spare-class.md)
- [An executor's result took the initializer's connection along](a-result-took-the-connection-along.md)
- [After a restore, a retry ran work that was cancelled](a-retry-undid-a-cancel-after-a-restore.md)
- [`pki revoke` succeeded with an empty list of brokers](a-revocation-with-no-brokers-succeeded.md)
- [The authority renewed a certificate that the ledger listed](a-revoked-serial-was-renewed.md)
- [After a rollback, a running container was reported lost](a-rollback-reported-running-work-lost.md)
- [A rotation locked out the holders that a restore had forgotten](a-rotation-locked-out-what-a-restore-forgot.md)
- [`sublet logs` said that a running pod's output was gone](a-running-pods-output-was-called-gone.md)
- [A salvage converted the folder that it read](a-salvage-converted-its-source.md)
- [A scheduler with no broker looked well](a-scheduler-without-brokers-looked-well.md)
- [A second restore cancelled a step](a-second-restore-cancelled-a-step.md)
- [A second restore counted an early attempt](a-second-restore-counted-an-early-attempt.md)
- [A second rollback went unnoticed](a-second-rollback-went-unnoticed.md)
- [A secret replaced an input](a-secret-replaced-an-input.md)
- [A leftover server's filter was killed with the output that it held](a-servers-filter-was-killed-with-it.md)
- [A leftover server's log fails its task where the two streams are one](a-servers-log-fails-its-task.md)
- [A service with a high score outranked the decoy](a-service-outranked-the-decoy.md)
- [After the clock was set, files passed for newer or older than they were](a-set-clock-misdated-files.md)
- [A file in a shared folder kept an id of one container](a-shared-file-kept-a-drawn-id.md)
- [A shared folder that was named through a link showed what is hidden](a-shared-link-showed-the-store.md)
- [A shell dies with its leftover server](a-shell-dies-with-its-server.md)
- [A shell on a terminal missed the end of its input](a-shell-on-a-terminal-missed-the-end-of-its-input.md)
- [A short outage failed a long job's task](a-short-outage-failed-a-long-job.md)
- [A moved container's shorter lease was lost with the agent](a-shorter-lease-was-lost-with-the-agent.md)
- [A node that slept through a restore proved a false rollback](a-sleeping-node-proved-a-false-rollback.md)
- [A slow broker took work after a stop had returned](a-slow-broker-took-work-after-a-stop.md)
- [A slow DNS answer was dropped](a-slow-dns-answer-was-dropped.md)
- [A slow path to the ledger never recovered](a-slow-path-to-the-ledger-never-recovered.md)
- [One changed bit in a snapshot's index dropped acknowledged writes](a-snapshots-index-had-no-checksum.md)
- [A sound backup of the queue was called damaged](a-sound-backup-was-called-damaged.md)
- [After a restore of etcd, a stale scheduler left an admitted pod unbound](a-stale-scheduler-left-a-pod-unbound.md)
- [A stalled volume keeps the agent from restarting](a-stalled-volume-holds-the-agent.md)
- [A start that crossed an agent's restart was reported lost](a-start-crossed-an-agents-restart.md)
- [Another scheduler's pod on the virtual Node never went](a-stray-pod-never-went.md)
- [After a restore, a late agent lost the containers that the backup knew](a-stray-shortened-its-neighbours-lease.md)
- [A new submission mended only a few damaged chunks](a-submission-mended-few-chunks.md)
- [The test of two teams failed when its surge cost no work](a-surge-that-cost-nothing.md)
- [An agent overwrote the id of a store that was put back](a-swap-overwrote-the-stores-id.md)
- [A taint held up pods that tolerate it](a-taint-held-up-pods-that-tolerate-it.md)
- [A taint on the virtual Node was ignored](a-taint-on-the-virtual-node-was-ignored.md)
- [A port that was taken cost a task its whole network](a-taken-port-cost-a-task-its-network.md)
- [A takeover reset a task's counts, a dead node held every collector, and refusals wrote to the CA's file](a-takeover-forgave-a-tasks-strikes.md)
- [After a takeover, a group's last pod waited for peers that had finished](a-takeover-forgot-a-groups-finished-pods.md)
- [A takeover forgot why a pod was stopped](a-takeover-forgot-why-a-pod-was-stopped.md)
- [A takeover ignored priority](a-takeover-ignored-priority.md)
- [After a restore, a task had two containers](a-task-had-two-containers-after-a-restore.md)
- [A task that could never start let small tasks starve the large ones of a team with a quota](a-task-that-fits-nowhere-let-large-ones-starve.md)
- [A task that was taken back to 0.3.0 waits](a-task-that-was-taken-back-waits.md)
- [A task was killed for its pages just as it ended](a-task-was-killed-as-it-ended.md)
- [A task was killed for a pause after its exit](a-task-was-killed-for-a-pause-after-its-exit.md)
- [A victim's teardown passed for a surge](a-teardown-passed-for-a-surge.md)
- [An upgrade by `helm template` gave the new webhook another CA](a-templated-upgrade-broke-a-webhook.md)
- [A termination message reached viewers](a-termination-message-reached-viewers.md)
- [A test of `policy set` counted nodes that were still changing pool](a-test-counted-nodes-that-were-changing-pool.md)
- [A test of the audit now and then killed itself](a-test-of-the-audit-killed-itself.md)
- [A test stalled the wrong sync](a-test-stalled-the-wrong-sync.md)
- [A pod whose second container missed a frozen plugin ran for ever](a-thawed-plugin-hid-a-lost-container.md)
- [A node that thawed during a restore took a later attempt's mark](a-thawed-restore-took-the-mark.md)
- [A node that was paused in its last sync replaced a newer checkpoint](a-thawed-sync-replaced-a-checkpoint.md)
- [A pod that a volume tied to a full node was retried every 8 s](a-tied-pod-was-retried.md)
- [A lent pod that had succeeded was shown as failed with 143](a-true-success-became-143.md)
- [A unit's own commands ran before its hold](a-units-own-commands-ran-before-its-hold.md)
- [A visible folder inside a shared one could be written](a-visible-folder-in-a-shared-one-was-writable.md)
- [With no adapter, a service waited for a lent pod that it had preempted](a-webhook-kept-a-service-waiting.md)
- [A machine that woke killed expired work late](a-woken-machine-killed-late.md)
- [A write long after a dead server's reset succeeded](a-write-to-a-dead-server-succeeded.md)
- [A `drain_by` in the policy was ignored after a `drain` command](a-written-drain-deadline-was-ignored.md)
- [`sublet agent off` succeeded, and did nothing](agent-off-did-nothing.md)
- [Agents heard of revocations minutes late](agents-heard-of-revocations-late.md)
- [Agents never learned of new brokers](agents-missed-new-brokers.md)
- [An abort on the node went unseen, or was blamed on the gateway](an-abort-went-unseen-and-blamed-the-gateway.md)
- [An absent replica passed for an upgraded one](an-absent-replica-passed-for-upgraded.md)
- [An adapter without the API server kept the pool](an-adapter-without-kubernetes-kept-the-pool.md)
- [An election hid a rollback](an-election-hid-a-rollback.md)
- [Tasks that were running when their store was emptied could not save](an-emptied-store-dropped-running-checkpoints.md)
- [An image with an empty entry point did not start](an-empty-entry-point-failed.md)
- [An empty mount point reset the input quota](an-empty-mount-point-reset-the-quota.md)
- [An exec exited 0 while its container was being killed](an-exec-succeeded-during-a-kill.md)
- [An idle helper cut a filter's output](an-idle-helper-cut-a-filters-output.md)
- [An idle node with `cpus` was taken for a clone at its upgrade](an-idle-node-waited-at-its-upgrade.md)
- [A kill's detail blamed an idle service](an-idle-service-grew-most.md)
- [An image's stop signal was ignored](an-images-stop-signal-was-ignored.md)
- [An image's VOLUME was missing](an-images-volume-was-missing.md)
- [An inner mount hid nothing](an-inner-mount-hid-nothing.md)
- [An input took an image's folder from its users](an-input-took-an-images-folder.md)
- [`run` said that it had cancelled a task that ran on](an-interrupt-in-an-outage-left-the-task.md)
- [A broker of 0.4.0 passed on a refusal that no scheduler knew](an-old-broker-passed-on-an-unknown-refusal.md)
- [An old disk undid the first writes after a rollback](an-old-disk-undid-the-first-writes.md)
- [An old disk voted for no new member](an-old-disk-voted-for-no-new-member.md)
- [An old output with `{index}` in its name could not be read](an-old-output-named-index-was-unreadable.md)
- [An older scheduler ran another job than was submitted](an-older-scheduler-ran-another-job.md)
- [An outage of the ledger of 12 s can kill a container on a full node](an-outage-of-12-s-can-kill.md)
- [An output replaced a named pipe](an-output-replaced-a-named-pipe.md)
- [A task that fit no node halved its team's share](an-unfit-task-cut-its-teams-share.md)
- [A count of kills that could not be read passed for zero](an-unread-count-of-kills-was-zero.md)
- [A `helm upgrade` took down a second broker](an-upgrade-took-a-second-broker.md)
- [A large write to a dead server succeeds](an-upload-to-a-dead-server-succeeds.md)
- [Another job's retry revived a cancelled task](another-jobs-retry-revived-a-cancelled-task.md)
- [Argo could count a kill as a step's own failure](argo-counted-a-kill-as-a-failure.md)
- [The authority locked out rightful holders, and missed some that it revoked](authority-locked-out-or-let-in.md)
- [Batch did not refill in the test of the start hook](batch-did-not-refill-in-the-start-hooks-test.md)
- [During a reboot, batch ran on after it was reported lost](batch-outlived-its-lease-in-a-reboot.md)
- [Batch passed the ingress policies of its machine's pods](batch-passed-ingress-policies.md)
- [A service pod that was bound to the machine stopped counting](bound-pod-stopped-counting.md)
- [A task within its request failed for good as `over_memory`](cache-passed-for-over-memory.md)
- [Calls without a quorum were slow to fail](calls-without-a-quorum-were-slow-to-fail.md)
- [A checkpoint with hard links or holes was not saved](checkpoint-hard-links.md)
- [Three more ways to lose a checkpoint, or to get another task's](checkpoint-lost-three-more-ways.md)
- [A checkpoint was lost to a cut link, or to a store that was full for seconds](checkpoint-lost-to-a-cut-or-a-full-store.md)
- [The checkpoints of failed and cancelled tasks were never deleted](checkpoints-stay.md)
- [Closed connections kept their seats](closed-connections-kept-their-seats.md)
- [Closures from before an upgrade were unlisted, and could be lifted](closures-of-an-older-release-were-unlisted.md)
- [The console showed old or unknown figures as current](console-looked-current.md)
- [Converting a long queue killed running work](converting-a-long-queue-killed-work.md)
- [Counting batch's threads took a service's CPU](counting-threads-took-a-services-cpu.md)
- [A container that crawled from its start waited behind other victims](crawler-waits-behind-victims.md)
- [Ctrl-C made `job submit` submit its cut input](ctrl-c-submitted-cut-input.md)
- [The queue kept none of the log of a task that had written too much](cut-log-not-kept.md)
- [What a daemon would have written later is lost, and its task succeeds](daemon-writes-too-late.md)
- [A damaged checkpoint was restored](damaged-checkpoint-was-restored.md)
- [Deadlines on a node fell early, or late](deadlines-on-a-node-fell-early-or-late.md)
- [Deleting scratch space slowed a service for half a minute](deleting-scratch-slowed-services.md)
- [`run --detach` took a silent pipe for an empty one](detach-took-a-silent-pipe-for-empty.md)
- [Batch's dirty pages kept a service from its memory](dirty-pages-kept-a-service-from-its-memory.md)
- [A task that outgrew a disk starved its node](disk-filler-starves-node.md)
- [After a restore of the ledger, `drain --wait` called a busy node empty](drain-called-a-busy-node-empty-after-a-restore.md)
- [Names that the kernel could drop kept a task out](dropped-memory-counted-as-used.md)
- [An empty `--metrics` listened on every interface](empty-metrics-listened-everywhere.md)
- [Every call of an executor drew the same random numbers](every-call-drew-the-same-numbers.md)
- [`exec` died behind a pager](exec-died-behind-a-pager.md)
- [`exec` ignored a signal while nobody read its output](exec-ignored-a-signal.md)
- [An executor's call failed for good when its node's gateway died](executor-call-failed-with-the-gateway.md)
- [An executor's calls saw state that was neither shared nor their own](executor-calls-saw-mixed-state.md)
- [An executor's calls shared one object](executor-calls-shared-an-object.md)
- [A forked child shifted an executor's results](executor-child-wrote-results.md)
- [An executor read its files again for each try of one key](executor-read-its-files-again.md)
- [A task succeeded with nothing in the store](exit-without-stored-output.md)
- [Expired grants were shown as lent](expired-grants-shown-as-lent.md)
- [`explain node` named the wrong limit while the scheduler was dead](explain-blamed-idle-without-a-scheduler.md)
- [An exported login went to any registry](exported-login-went-to-any-registry.md)
- [With no store, a task that passed its own limit kept no output](failed-task-kept-no-output.md)
- [Failovers that killed, and a leader that grew](failovers-that-killed-and-a-leader-that-grew.md)
- [Three ends that blamed the task for what its node did](false-ends.md)
- [The checker called a start overlent, just after a service left](false-overlent.md)
- [`job fetch` passed a task that was cancelled before its command began](fetch-passed-a-task-cancelled-before-its-command.md)
- [`job fetch` passed a task whose command never began](fetch-passed-a-task-that-never-began.md)
- [`job fetch` exited 0 with results missing](fetch-passed-with-results-missing.md)
- [`job fetch` took a killed task's half file for its result](fetch-took-a-killed-tasks-half-file.md)
- [The files in a container's /dev/shm were guessed at](files-in-shared-memory-were-guessed.md)
- [A spec's files replaced what a checkpoint had saved](files-replace-checkpoint.md)
- [Five simulated surges took over 2 s to restore](five-surges-restored-late.md)
- [Work was started and killed again and again](flapping-in-hover-and-large-nodes.md)
- [A victim with thousands of busy processes ran on at the highest weight](forking-victim-ran-on.md)
- [The gateway dropped what a task had sent, and its death went unseen](gateway-dropped-what-a-task-sent.md)
- [Two fixes of the gateway made sound tasks run again](gateway-fixes-ran-tasks-again.md)
- [The gateway's memory got a service killed](gateway-memory-killed-a-service.md)
- [Batch's traffic ran on a core that a service had to itself](gateway-ran-on-a-services-own-core.md)
- [A glob kept only a link, or the opposite of what was meant](glob-kept-other-than-was-meant.md)
- [A task on a node that changed pool showed no usage](guest-had-no-live-usage.md)
- [Containers on a node that changed pool outlived their lease](guest-outlived-its-lease.md)
- [A service that started behind the hook waited for batch's dirty pages](held-start-waited-for-dirty-pages.md)
- [An agent with `network: host` forgot the networks that it adopted](host-network-forgot-adopted-tasks.md)
- [The envelope alone missed a promise in one hostile surge in 600](hostile-planner-breaks-through.md)
- [Batch that read its own image made the kubelet evict a service](image-cache-evicts-service.md)
- [An image's files in /tmp were hidden, and /var/tmp was the same folder](image-tmp-hidden.md)
- [Tasks succeeded on an image that had zeros in it](image-write-error-succeeds.md)
- [A file with `{index}` took its folder's name](indexed-file-became-its-folder.md)
- [A small task was blamed for a disk that a service had filled](innocent-named-for-disk.md)
- [Many small files crossed the kubelet's inode threshold](inodes-cross-threshold.md)
- [An input that changed during its upload came as a mix](input-changed-while-it-was-read.md)
- [No input was deleted while leaders kept changing](inputs-outlasted-short-terms.md)
- [An interrupted exec ended its command's input](interrupted-exec-ended-its-input.md)
- [A job's file joined two values into one](job-file-joined-its-values.md)
- [`job show` left out the addresses of ports](job-show-left-out-ports.md)
- [Jobs ran, and succeeded, on input that nobody meant](jobs-ran-on-the-wrong-input.md)
- [Keep-alives were the gateway's, and not the task's](keep-alives-were-the-gateways.md)
- [The keeper took one allocation for three seconds of growth](keeper-kills-for-one-step-of-growth.md)
- [The keeper's last two batches of kills joined](keepers-last-kills-join.md)
- [The kernel killed a service while a victim's memory was on its way back](kernel-killed-a-service-behind-a-victim.md)
- [A keyed submission could not be repeated once it was due](key-refused-once-due.md)
- [A killed fetch left its draft inside the result](killed-fetch-left-its-draft.md)
- [The keeper's kills for a new service joined the agent's hold of the last](kills-after-the-agents-hold.md)
- [A service that the keeper had held was hurt again by later kills](kills-after-the-keepers-hold.md)
- [Kills for a lease counted on a write that failed](kills-for-a-lease-counted-on-a-write.md)
- [Small nodes killed for CPU beside idle services (not repeated)](kills-for-cpu-beside-idle-services.md)
- [Kills that broke promises under a hostile planner](kills-that-broke-promises-under-a-hostile-planner.md)
- [`kubectl logs` hid missing output](kubectl-logs-hid-missing-output.md)
- [Large submissions and fetches failed on a slow link](large-calls-failed-on-a-slow-link.md)
- [A large submission waited out a frozen leader](large-request-waited-for-a-frozen-leader.md)
- [Late answers blocked a test's broker](late-answers-blocked-a-tests-broker.md)
- [Late catching up, and grants that flap](late-catch-up-and-flapping.md)
- [Late restores in harsh spikes](late-restores-in-harsh-spikes.md)
- [A layer lost files in a loss of power, on Btrfs](layer-was-not-on-a-btrfs-disk.md)
- [Pages freed with MADV_FREE were lent, or made permanent](lazily-freed-pages.md)
- [Lent pods were not held to the bound on dirty pages](lent-pods-dirty-pages.md)
- [The disks that lent pods write to went unwatched](lent-pods-disks-went-unwatched.md)
- [Lent pods used up the agent's threads, and a reclaim was late](lent-pods-used-up-the-agents-threads.md)
- [Lent priority made the kernel refuse a move between cgroups](lent-priority-refused-a-move.md)
- [Thirteen listed bugs had no test](listed-bugs-had-no-test.md)
- [`sublet logs` failed inside a task](logs-failed-inside-a-task.md)
- [One talkative task shut a node for good](long-log-shut-a-node.md)
- [Looks at leftover processes starved a service](looks-at-leftovers-starved-a-service.md)
- [A task's lookups made a service wait for its memory](lookups-delayed-a-service.md)
- [An output that the store had lost or cut was read again and again](lost-output-read-as-an-outage.md)
- [Lucky readings let a hostile planner overlend](lucky-readings-overlend.md)
- [A mirror made a registry's outage final](mirror-made-an-outage-final.md)
- [Measuring scratch space and removing old logs took a service's CPU](more-chores-took-a-services-cpu.md)
- [More of a pod's fields were misread](more-pod-fields-were-misread.md)
- [A moved node's old containers are hidden from its new scheduler](moved-node-hides-guests.md)
- [New work started long after the scheduler was cut off](new-work-started-without-a-scheduler.md)
- [With every broker down, no critical alert fired](no-alert-with-every-broker-down.md)
- [After a boot, batch could pass the kubelet's thresholds](no-floor-after-a-boot.md)
- [No container could start on arm64](no-start-on-arm64.md)
- [`policy set` took nodes out of a pool whose stop was in the policy](nodes-left-a-written-stop.md)
- [A kill blamed other processes for a service's surge](noise-took-a-surges-blame.md)
- [Pods with an anti-affinity kept each other off an idle node for 5 minutes](nominees-blocked-each-other.md)
- [Beside another NRI plugin, the holds of pods added up](nri-holds-add-up.md)
- [The NRI plugin could stay disconnected for good](nri-plugin-stayed-disconnected.md)
- [`ok-to-stop` missed a cut between the followers](ok-to-stop-missed-a-cut.md)
- [`ok-to-stop` passed over a dead newcomer](ok-to-stop-passed-over-a-dead-newcomer.md)
- [A returning node saved an old checkpoint over a newer one](old-checkpoint-replaces-new.md)
- [Small chunks of 0.4.0 filled a team's quota](old-chunks-filled-the-quota.md)
- [After a rollback, a member of 0.2.0 stops at its next restart](old-member-dies-after-rollback.md)
- [Older nodes ignored a spec's new fields](older-nodes-ignored-fields.md)
- [One 503 from S3 let an old checkpoint replace a newer one](one-503-lifted-the-fence.md)
- [One broker allowed a lease that the others would not wait out](one-broker-allowed-a-lease-that-others-did-not.md)
- [One change of the queue had no bound](one-change-had-no-bound.md)
- [One bare command kept a team's images off older nodes](one-command-barred-older-nodes.md)
- [One copy of a file passed the bound on dirty pages](one-copy-passed-the-dirty-bound.md)
- [One call with no answer cost a task its checkpoint](one-lost-call-cost-a-checkpoint.md)
- [One node's refusals failed tasks that others could run](one-nodes-refusals-failed-tasks.md)
- [One pool restored and deleted another's checkpoint](one-pool-deleted-anothers-checkpoint.md)
- [One pool's client got all of another pool's work killed](one-pool-silenced-another.md)
- [One valid request broke a node's link](one-request-broke-a-link.md)
- [One small container kept a node closed for minutes](one-small-container-kept-a-node-closed.md)
- [One task shut a node, which said that it offered all that was idle](one-task-shut-the-node.md)
- [One team could fill the store with inputs](one-team-could-fill-the-store.md)
- [Ordinary programs were killed at every attempt beside a sleeping service](ordinary-programs-never-finished.md)
- [An output behind a link was dropped, and the task succeeded](output-behind-a-link.md)
- [Output crawls on a small, busy node (open)](output-crawls-on-a-busy-node.md)
- [An output folder was half replaced](output-folder-was-half-replaced.md)
- [Output lived only in a pipe](output-lived-only-in-a-pipe.md)
- [Stored output went to the pool that its node had moved to](output-of-the-wrong-pool.md)
- [A task's output was dirty in the agent's name](output-passed-the-dirty-bound.md)
- [Removing the package left batch running or deleted data, and a restore left servers down](package-removal-and-restore.md)
- [A kill for patience gave no notice](patience-gives-no-notice.md)
- [Patience counted from before a container fell behind](patience-starts-early.md)
- [A short piped input was read twice](piped-input-was-read-twice.md)
- [Two plain kinds of program succeeded with their output cut](plain-programs-lost-output.md)
- [Four of a pod's fields had no effect](pod-fields-had-no-effect.md)
- [Three of a pod's fields were misread](pod-fields-were-misread.md)
- [Pods had no cluster DNS, token or Services](pods-had-no-dns-or-token.md)
- [Pods started behind a restore of etcd, or a cordon](pods-started-behind-a-restore-or-a-cordon.md)
- [`policy set` shut out nodes that it could not see](policy-set-shut-out-unseen-nodes.md)
- [Pulls gave an old build, or never recovered from one fault](pulls-gave-old-builds-or-never-recovered.md)
- [In Python, `exec` misread its files](python-exec-misread-its-files.md)
- [Python showed old state as current, and waited past its timeout](python-hid-an-outage.md)
- [In Python, waiting threads starved the rest](python-threads-starved.md)
- [A race passed its budget when a spared container exited](race-meets-a-costly-exit.md)
- [Refusals gave the wrong reason](refusals-gave-the-wrong-reason.md)
- [A job that every node refused did not fail while they were full](refused-job-never-fails.md)
- [A refused job starved others, slept beside an empty node, or failed](refused-jobs-starved-slept-or-failed.md)
- [Refused single tasks kept the nodes idle](refused-tasks-starve-others.md)
- [Removing a node left a service real-time](remove-left-real-time.md)
- [`ledger replace` left two members](replace-left-two-members.md)
- [A restart of the agent gave a task its notice twice](restart-extended-notice.md)
- [A restored CA gave away the names of nodes](restored-ca-freed-names.md)
- [A restored CA frees the name of a node that renewed since the backup](restored-ca-frees-renewed-name.md)
- [A restored CA hides holders that renewed since the backup](restored-ca-hides-renewed-holders.md)
- [A restored CA's `pki revoke` missed a certificate that 0.2.0 had renewed](restored-ca-missed-a-renewal-of-0.2.0.md)
- [A restored CA took a spent token again](restored-ca-tokens.md)
- [The queue mistook what a restore had changed](restores-of-the-queue-and-the-ledger.md)
- [A revocation misses after the CA and the ledger are both restored](revoke-misses-after-both-restored.md)
- [Revoked holders got in wherever a part had an old list](revoked-holders-got-in.md)
- [A task that rewrites one file waits for the disk each time (open)](rewritten-file-crawls.md)
- [Rollbacks of the ledger went unnoticed](rollbacks-went-unnoticed.md)
- [A rotation locked out the second holder of a name from 0.2.0](rotation-locked-out-a-holder-of-0.2.0.md)
- [`run` called a task cancelled that had succeeded](run-called-a-success-cancelled.md)
- [`run` left tasks running, gave up on a success, and mixed its streams](run-left-tasks-and-gave-up.md)
- [`run` could mix two versions of its standard input](run-mixed-a-changing-input-file.md)
- [`run` and `logs` wrote wrong bytes, or stopped short](run-wrote-wrong-bytes.md)
- [S3's missing permissions and keys showed late, or not at all](s3-permissions.md)
- [A reply that was not S3's passed for a write, or for an empty listing](s3-reply-passed-for-a-success.md)
- [Saving a result followed a link that a task had left](saving-followed-a-tasks-link.md)
- [A scheduler behind a small MTU kept the lead](scheduler-behind-a-small-mtu-kept-the-lead.md)
- [A scheduler used, and swept, another cluster's store](scheduler-used-another-clusters-store.md)
- [`sublet schedulers` passed with two of five dead](schedulers-passed-with-dead-voters.md)
- [A second `--node-selector` replaced the first](second-selector-replaced-the-first.md)
- [Secrets rested unencrypted](secrets-rested-unencrypted.md)
- [Under systemd, some services were not found, or not kept apart from batch](service-not-found-or-not-kept-apart.md)
- [Services' statuses waited a minute for a frozen adapter](services-statuses-waited-for-a-frozen-adapter.md)
- [The agent and doctor saw other services, and other CPUs, than there were](services-that-the-agent-did-not-see.md)
- [Tasks that were set aside kept a node empty](set-aside-tasks-kept-a-node-empty.md)
- [Batch makes another program's cache active (open)](shared-cache-turns-active.md)
- [With `shared` folders, every team's bare commands were one user](shared-folder-one-user.md)
- [A task with little memory took ten seconds to free](shared-mappings-were-slow-to-free.md)
- [Sleeping containers were evicted for CPU beside idle services](sleepers-were-evicted-for-cpu.md)
- [Sleepers with many threads were evicted as starved](sleepers-with-many-threads-were-evicted.md)
- [Slow disks split the vote again and again](slow-disks-split-the-vote.md)
- [Small files in /dev/shm were taken to be as cheap to free as a heap](small-files-were-priced-as-pages.md)
- [Tasks in small pages were started only to be killed](small-pages-were-started-only-to-be-killed.md)
- [Putting the servers back from snapshots lost tasks with no alert](snapshots-of-the-servers-raised-no-alert.md)
- [Socket buffers escaped a container's request](socket-buffers-escaped-a-request.md)
- [Short spikes in a row kept a service over its target for 2.8 s](spikes-in-a-row.md)
- [Batch used more than its grant while no limit could be written](stale-limit-outlasted-the-grant.md)
- [A few containers could fill the gateway](stalled-containers-filled-the-gateway.md)
- [The stamper left after its disk had been frozen for 3 s](stamper-left-after-a-freeze.md)
- [`status` said that all was well while a broker was dead](status-missed-a-broker-that-is-no-member.md)
- [After an upgrade, stops wait anew with each leader of the ledger](stops-wait-anew-with-each-ledger-leader.md)
- [A store that hung was never given up, or never tried again](store-hangs.md)
- [A node whose store was not mounted stored results on its own disk](store-not-mounted.md)
- [The survivors of a kill for memory committed a cut checkpoint](survivors-of-a-kill-committed-a-checkpoint.md)
- [The sweepers' memory was taken from the containers' room](sweepers-passed-for-other-processes.md)
- [A takeover forgot the brokers that had been learned](takeover-forgot-learned-brokers.md)
- [Tasks lost their turn under a total or a quota](tasks-lost-their-turn.md)
- [Tests of the broker leaned on the machine's speed](tests-of-the-broker-leaned-on-speed.md)
- [Three tests of the node failed now and then in the emulated guests](tests-that-failed-in-the-emulator.md)
- [The adapter never heard of revocations, and a scheduler could ask only the revoked broker](the-adapter-never-heard-of-revocations.md)
- [The audit wanted a grant before the node could have its name](the-audit-wanted-a-grant-before-a-name.md)
- [The cap on batch's cache killed a task within its request](the-cache-cap-killed-a-task-on-v1.md)
- [The first member, put back to when it was alone, forked the ledger](the-first-member-forked-the-ledger.md)
- [The gateway lost acknowledged bytes around a reset](the-gateway-lost-bytes-around-a-reset.md)
- [The idle scheduling policy changed a program's output](the-idle-policy-changed-monos-output.md)
- [The audit's judge and the checker were too kind](the-judges-were-too-kind.md)
- [The kernel rounded a service's waits for its disk away](the-kernel-rounded-a-services-waits-away.md)
- [Copying a job's output sent the queue's lead round](the-lead-went-round.md)
- [The manual contradicted itself in 21 places](the-manual-contradicted-itself.md)
- [The manual's test no longer knew the notice of a wait](the-manuals-test-missed-a-longer-notice.md)
- [A failure of the node's disk was reported as "the store failed"](the-nodes-disk-was-called-the-store.md)
- [The node's tests had been made kinder](the-nodes-tests-were-made-kinder.md)
- [Small wrong answers at the queue's limits and defaults](the-queues-limits-and-defaults.md)
- [The race detector starved its tests](the-race-detector-starved-its-tests.md)
- [A container that succeeded while containerd was down was restarted](the-runtime-loses-an-exit-code.md)
- [The audit's short run put its nodes on cores that were not its own](the-short-audit-shared-its-cores.md)
- [The stop switch lost to a stream of cordons](the-stop-switch-lost-to-cordons.md)
- [The stop switch was refused when operators had no calls left](the-stop-switch-was-refused.md)
- [The guest of the systemd test had nothing to lend](the-systemd-guest-had-nothing-to-lend.md)
- [The test of a taken port raced twice](the-test-of-a-taken-port-raced.md)
- [The promise of a third had been narrowed](the-third-was-narrowed.md)
- [Three commands exited 0 in silence with something missing](three-commands-passed-with-something-missing.md)
- [A rollback reopened a stopped pool's nodes, a lagging scheduler looked well, and a restore revived tokens](three-leads-on-the-operators-tools.md)
- [Throttled batch held up a service behind a lock of the kernel's](throttled-batch-holds-locks.md)
- [Times in a policy were misread](times-in-a-policy-were-misread.md)
- [With `network: tun`, a reset passed for an end](tun-took-a-reset-for-an-end.md)
- [The audit broke `notice-given` and `keeper-restores-memory`, once each](two-breaks-in-the-audit.md)
- [Two clones took turns with a name](two-clones-took-turns-with-a-name.md)
- [Two false reasons in the audit (open)](two-false-reasons-in-the-audit.md)
- [Two hold-ups in a row passed for a slow path](two-hold-ups-passed-for-a-slow-path.md)
- [Two short outages during one copy ran a finished task again](two-outages-reran-a-finished-task.md)
- [`run` saved one output over another](two-outputs-had-one-local-name.md)
- [With one member down, two restarts stop the ledger](two-restarts-stop-the-ledger.md)
- [A service that is bound at the same moment as a lent pod may be rejected](two-schedulers-bind-at-once.md)
- [Two surges close an empty node for ten minutes](two-surges-close-a-node-for-ten-minutes.md)
- [Two surges closed an idle node for an hour](two-surges-closed-a-node-for-an-hour.md)
- [Two tests of the broker counted spare connections as links](two-tests-counted-spares-as-links.md)
- [Two of the node's tests failed once each on overloaded cores (not repeated)](two-tests-failed-once-on-overloaded-cores.md)
- [An upgrade from 0.2.0 runs a task again whose output was being stored](upgrade-reruns-an-exit.md)
- [An upgraded node kept the pool that it had picked, and got its secrets](upgraded-node-kept-the-pool-it-picked.md)
- [An unfinished upload seemed to stay after a cancel](upload-seemed-to-stay-after-a-cancel.md)
- [Usage forgot the memory of a task that ended while its agent was away](usage-forgot-memory.md)
- [Short tasks' GiB-hours were a few percent high, and their test hid it](usage-was-compared-with-more-than-the-tasks-held.md)
- [A bare command's /var/tmp was its working folder](var-tmp-was-the-working-folder.md)
- [Victims and sweeps outlasted the grant](victims-and-sweeps-outlasted-the-grant.md)
- [A bare command saw more of its node than the manual says](view-showed-more-than-named.md)
- [Datagrams that waited could fill the gateway](waiting-datagrams-filled-the-gateway.md)
- [What a command inherited, and what its failure gave away](what-a-command-inherited.md)
- [A wiped node lends again later than the search allows](wiped-node-returns-late.md)
- [The console's work gained was too high](work-gained-too-high.md)
- [Work that a frozen agent had admitted was launched after the hold](work-was-launched-after-its-hold.md)
- [On XFS, a task within its scratch space failed as over_disk](xfs-task-failed-over-disk.md)
- [Files that take turns on an XFS pass for a full disk](xfs-turnover-kills-batch.md)
