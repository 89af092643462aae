package replay

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// lapse returns a trial in which the leases of busy nodes run out, while those hold as much in small pages as they may.
// If stutter is not zero, the agents are stopped again and again, for about that long.
func lapse(seed uint64, cut string, busyAt, stutter time.Duration) Trial {
	d := dice{random(seed, searchStream)}
	var faults strings.Builder
	fmt.Fprintf(&faults, "  - {at: 28s, do: %s, for: 32s}\n", cut)
	for at := 20 * time.Second; stutter > 0 && at < time.Minute; {
		away := 110*ms + time.Duration(d.ExpFloat64()*float64(stutter)).Round(ms)
		fmt.Fprintf(&faults, "  - {at: %v, do: pause, target: agents, share: 1, for: %v}\n", at, away)
		at += away + pick(d, 3*ms, 3*ms, 100*ms, 300*ms)
	}
	return Trial{Seed: seed, MayStandEmpty: true, Scenario: fmt.Sprintf(`name: lapse
seed: %d
duration: 90s
warmup: 5s
fleet:
  - name: busy
    nodes: 12
    cpu: 64
    memory: 256Gi
    services:
      - {name: web, replicas: 3, cpu_request: 21, memory_request: 64Gi, p99_target: 40ms, memory: {points: [[0s, 0.7]], skew: 0.1},
         cpu: {points: [[0s, 0.46], [%v, 0.46], [%v, 0.95], [62s, 0.95], [63s, 0.3]], skew: 0.2, noise: {sd: 0.03, period: 8s}, max: 0.97}}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.7, cpu: 1, memory: 2Gi, median: 40s, sigma: 1.0, max: 1m, huge: 0.12}
    - {share: 0.3, cpu: 2, memory: 6Gi, median: 60s, sigma: 0.9, max: 1m, huge: 0.12}
faults:
%s`, seed, busyAt, busyAt+time.Second, faults.String())}
}

func TestABusyNodeWhoseLeaseRunsOutIsEmptiedInBatchesThatItsServicesCanBear(t *testing.T) {
	const partition, noScheduler = "partition, target: agents, share: 1", "kill, target: scheduler"
	for name, trial := range map[string]Trial{
		"the agent runs":                 lapse(1, partition, 25*time.Second, 0),
		"the agent stutters":             lapse(2, partition, 25*time.Second, 300*ms),
		"the agent is mostly stopped":    lapse(3, partition, 25*time.Second, time.Second),
		"the services surge late":        lapse(4, partition, 42*time.Second, 300*ms),
		"the scheduler is what has gone": lapse(5, noScheduler, 35*time.Second, 300*ms),
		"the planner is hostile":         lapse(6, partition, 25*time.Second, 300*ms).Hostile(),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := trial.Run(t.Context(), Options{}); err != nil {
				t.Error(err)
			}
		})
	}
}
