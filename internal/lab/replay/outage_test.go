package replay

import "testing"

func TestNodesThatRelinkBeforeTheSchedulerIsBackLoseOnlyWhatHasFaded(t *testing.T) {
	t.Parallel()
	r, err := Trial{MayStandEmpty: true, Scenario: `
name: outage
duration: 90s
warmup: 10s
fleet: [{name: web, nodes: 6, cpu: 32, memory: 128Gi, services: [{name: web, cpu_request: 32, memory_request: 64Gi, p99_target: 40ms,
  cpu: {points: [[0s, 0.45]]}, memory: {points: [[0s, 0.5]]}}]}]
batch: {per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 64Mi, median: 3m, sigma: 0, max: 3m}]}
faults:
  - {at: 50s, do: kill, target: brokers, share: 1, for: 8s}
  - {at: 50s, do: kill, target: scheduler, for: 15s}
`}.Run(t.Context(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if c := r.Containers; c.Finished == 0 || c.Killed > c.Finished/3 {
		t.Errorf("%+v: %v", c, r.KilledByReason)
	}
}
