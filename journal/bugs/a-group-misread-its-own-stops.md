# A group misread Sublet's own stops

**Found by** the independent test of the core.

| How it showed | Cause | Fix |
| --- | --- | --- |
| In a restart of the group, members that saw a peer go before their own stop came were charged a retry | Only a kill excused an error | So does a stop of the group that is under way |
| After a restore of the ledger, the job failed for good | A container that the ledger has forgotten is killed with no end, so nothing excused its peer | A session with a restored ledger counts each such container as a kill |
| After a restore of the queue, a cancelled group ran again | Each `stopped` was taken for a restart | A restart needs a member with no container. So a restored queue cancels a group whose members were all stopped |

My first version asked only the ledger whether the queue was restored, and the script still failed: no heartbeat had followed the cancel. It now goes by the alert.

**Left.** One member that was cancelled by itself after the backup runs again, since its stop looks like the beginning of a restart.
[A later fix](a-restore-misjudged-a-groups-members.md) took that up.

**Tests.** Those of `blame_restores_test.go` in `internal/batch/queue`.
