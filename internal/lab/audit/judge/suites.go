//go:build linux

package judge

import (
	"strings"

	"sublet.example/sublet/internal/lab/audit/record"
)

// mustProve names the checks for which a suite must bring enough cases. The others are run too, and may break.
var mustProve = map[record.Suite][]string{
	record.Faults: strings.Fields(`restore-cpu restore-memory keeper-holds-batch lowest-priority-first own-bounds-kept
		within-target within-amount stale-version-refused one-target-a-version ends-come-first amount-fits-memory
		no-growth-while-cut-off no-start-while-away no-start-unrenewed lease-runs-out no-start-without-quorum
		started-once refused-never-runs one-answer one-end none-lost ended-means-gone true-reasons reclaims-needed lost-disk-ends-work no-needless-kill
		session-lists-all old-session-fenced stop-uses-id-up faults-happened work-resumes`),
	record.Squeeze:    strings.Fields(`restore-cpu third-of-request amount-fits-cpu work-resumes`),
	record.Overcommit: strings.Fields(`restore-cpu third-when-calm target-fits-cpu work-resumes`),
	record.Surges: strings.Fields(`restore-cpu restore-memory keeper-holds-batch keeper-restores-memory
		within-target within-amount amount-fits-memory none-lost ended-means-gone true-reasons reclaims-needed faults-happened work-resumes`),
	record.Operations: strings.Fields(`within-target no-start-unrenewed
		started-once refused-never-runs one-answer one-end none-lost ended-means-gone true-reasons no-needless-kill
		closed-takes-no-work within-total restart-kills-nothing deadline-met notice-given starting-member-waits ledger-guarded bad-disk-stops-member roles-kept
		faults-happened work-resumes`),
	record.Moves:    strings.Fields(`none-lost true-reasons no-needless-kill lease-runs-out closed-takes-no-work work-resumes`),
	record.Backup:   strings.Fields(ofLedgerRestore),
	record.Snapshot: strings.Fields(ofLedgerRestore + " restore-noticed"),
	record.Tasks: strings.Fields(`ended-means-gone true-reasons no-needless-kill
		no-task-lost one-task-a-key one-container-a-task true-task-state standby-takes-over work-resumes`),
	record.Jobs: strings.Fields(`ended-means-gone true-reasons no-needless-kill roles-kept
		no-task-lost one-task-a-key one-container-a-task true-task-state
		no-job-lost true-job-state true-input true-results retries-kept after-kept cancel-kept work-resumes`),
	record.QueueDisks: strings.Fields(`true-reasons no-task-lost one-task-a-key true-task-state
		bad-disk-stops-member restore-noticed no-number-reused work-resumes`),
	record.Zones: strings.Fields(`within-target within-amount stale-version-refused one-target-a-version
		started-once refused-never-runs one-answer one-end none-lost true-reasons no-needless-kill zone-costs-a-pause work-resumes`),
	record.ZoneTasks: strings.Fields(`true-reasons no-needless-kill no-task-lost one-task-a-key true-task-state zone-costs-a-pause work-resumes`),
	record.Isolation: {"isolated"},
}

const ofLedgerRestore = `within-target started-once refused-never-runs one-answer one-end none-lost true-reasons
	backup-holds-all former-cluster-refused forgotten-work-stopped work-resumes`

// ofOneSuite names the checks of a pool's terms for CPU. Each is run only by the suite that sets those terms.
var ofOneSuite = strings.Fields("third-of-request amount-fits-cpu third-when-calm target-fits-cpu")

// withoutAsks names the checks that can judge any record of Sublet's own scheduler. It has no asks, which most others go by.
var withoutAsks = strings.Fields("ended-means-gone reclaims-needed lost-disk-ends-work no-needless-kill one-container-a-task standby-takes-over")

// acrossRestore names the checks that see the whole of a record with a restore in it. The rest judge what it has kept, and what came after.
var acrossRestore = strings.Fields("started-once refused-never-runs backup-holds-all former-cluster-refused forgotten-work-stopped no-number-reused")
