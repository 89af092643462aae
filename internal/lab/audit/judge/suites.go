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
		no-growth-while-cut-off no-start-while-away no-start-after-hold lease-runs-out no-start-without-quorum
		started-once refused-never-runs one-answer one-end none-lost ended-means-gone true-reasons no-needless-kill
		session-lists-all old-session-fenced stop-uses-id-up faults-happened work-resumes`),
	record.Squeeze: strings.Fields(`restore-cpu third-of-request amount-fits-cpu work-resumes`),
	record.Surges: strings.Fields(`restore-cpu restore-memory keeper-holds-batch keeper-restores-memory
		within-target within-amount amount-fits-memory none-lost ended-means-gone true-reasons faults-happened work-resumes`),
	record.Operations: strings.Fields(`within-target no-start-after-hold
		started-once refused-never-runs one-answer one-end none-lost ended-means-gone true-reasons no-needless-kill
		closed-takes-no-work within-total restart-kills-nothing deadline-met notice-given starting-member-waits ledger-guarded bad-disk-stops-member roles-kept
		faults-happened work-resumes`),
	record.Backup: strings.Fields(`within-target started-once refused-never-runs one-answer one-end none-lost true-reasons
		backup-holds-all former-cluster-refused forgotten-work-stopped work-resumes`),
	record.Tasks: strings.Fields(`ended-means-gone true-reasons no-needless-kill
		no-task-lost one-task-a-key one-container-a-task true-task-state standby-takes-over work-resumes`),
	record.Jobs: strings.Fields(`ended-means-gone true-reasons no-needless-kill roles-kept
		no-task-lost one-task-a-key one-container-a-task true-task-state
		no-job-lost true-job-state true-input true-results retries-kept after-kept cancel-kept work-resumes`),
	record.Isolation: {"isolated"},
}

// acrossRestore names the checks that see the whole of a record with a restore in it. The rest judge the new cluster alone.
var acrossRestore = strings.Fields("started-once refused-never-runs backup-holds-all former-cluster-refused forgotten-work-stopped")
