package replay

import (
	"fmt"
	"testing"

	"sublet.example/sublet/internal/lab/judge/report"
)

// jobsOn runs some lines of tasks on calm nodes whose services have requested all but 8 GiB.
func jobsOn(t *testing.T, memory, tasks, pool string) *report.Report {
	t.Helper()
	trial := Trial{MayStandEmpty: true, Scenario: fmt.Sprintf(`name: jobs
seed: 1
duration: 6m
warmup: 3m
fleet:
  - {name: calm, nodes: 4, cpu: 32, memory: 128Gi, start_hook: true, services: [{name: web, cpu_request: 32, memory_request: 120Gi,
      p99_target: 40ms, cpu: {points: [[0s, 0.4]]}, memory: {points: %s}}]}
batch: {per_hour: backlog, tasks: [%s]}
`, memory, tasks)}
	trial.Mischief.Policies = []PolicyChange{{Source: "pools: [{name: default, " + pool + "}]"}}
	r, err := trial.Run(t.Context(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

const (
	cheapJob     = "{share: 1, cpu: 1, memory: 2Gi, median: 20s, sigma: 0.5, max: 1m, huge: 0.97}"
	costlyJob    = "{share: 1, cpu: 1, memory: 3Gi, median: 20s, sigma: 0.5, max: 1m, huge: 0}"
	steadyMemory = "[[0s, 0.4]]"
)

func TestAJobsFirstTasksSpareTheRestFromBeingKilledForTheirPages(t *testing.T) {
	r := jobsOn(t, steadyMemory, cheapJob+", "+costlyJob, "")
	cheap, costly := r.TaskSizes[0].Started, r.TaskSizes[1].Started
	if 50*r.Containers.Killed > r.Containers.Acknowledged || 3*costly < 2*cheap {
		t.Errorf("%+v; %d cheap tasks started, and %d costly ones", r.Containers, cheap, costly)
	}
}

func TestAStatedSurgeLendsMoreSmallPagesUntilAWorseOneIsSeen(t *testing.T) {
	const stated = "worst_surge: {cpu: 90%, memory_growth: 512Mi}"
	plain, trusting := jobsOn(t, steadyMemory, costlyJob, "").Harvest, jobsOn(t, steadyMemory, costlyJob, stated).Harvest
	fallen := jobsOn(t, "[[0s, 0.2], [1m, 0.2], [1m100ms, 0.4]]", costlyJob, stated).Harvest
	if trusting < 2*plain || fallen > 1.2*plain {
		t.Errorf("the harvest is %.3f, %.3f with the statement, and %.3f once that has proved false", plain, trusting, fallen)
	}
}
