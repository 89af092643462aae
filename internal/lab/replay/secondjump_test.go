package replay

import (
	"fmt"
	"testing"
)

// afterGradualGrowth has services on full nodes take memory slowly, and then all the rest at once.
func afterGradualGrowth(cpu, memory string) Trial {
	return Trial{MayStandEmpty: true, Scenario: fmt.Sprintf(`name: second-jump
seed: 1
duration: 100s
warmup: 30s
fleet:
  - {name: full, nodes: 3, cpu: 8, memory: 64Gi, start_hook: true, services: [{name: web, cpu_request: 8, memory_request: 64Gi,
      work: 3ms, p99_target: 40ms, cpu: {points: %s, max: 0.97}, memory: {points: %s}}]}
batch: {per_hour: backlog, tasks: [{share: 1, cpu: 2, memory: 900Mi, median: 3m, sigma: 0, max: 3m, huge: 0}]}
`, cpu, memory)}
}

func TestASurgeAfterGradualGrowthIsRestoredInTime(t *testing.T) {
	for name, trial := range map[string]Trial{
		"seconds later": afterGradualGrowth("[[0s, 0.4], [80s, 0.4], [80.001s, 1]]", "[[0s, 0.2], [50s, 0.2], [70s, 0.9], [80s, 0.9], [80.001s, 1]]"),
		"in its midst":  afterGradualGrowth("[[0s, 0.4], [80s, 0.4], [80.001s, 1]]", "[[0s, 0.2], [79s, 0.2], [80.8s, 0.25], [80.801s, 1]]"),
	} {
		if _, err := trial.Run(t.Context(), Options{}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
