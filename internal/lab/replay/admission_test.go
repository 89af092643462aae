package replay

import "testing"

// Every task here would finish on a node with room, so each kill is of a start that the node should not have made.
func TestAFullNodeThatOvercommitsStartsLittleOnlyToKillIt(t *testing.T) {
	r, err := Trial{Overcommit: true, Scenario: `name: full
seed: 1
duration: 15m
warmup: 3m
fleet:
  - name: web
    nodes: 2
    cpu: 32
    memory: 128Gi
    services:
      - {name: web, cpu_request: 31.5, memory_request: 114Gi, p99_target: 40ms, cpu: {points: [[0s, 0.46]]}, memory: {points: [[0s, 0.5]]}}
batch:
  sweep_cost: 0.8
  per_hour: backlog
  tasks:
    - {share: 1, cpu: 2, memory: 6Gi, median: 90s, sigma: 0.5, max: 5m, huge: 0.97}
`}.Run(t.Context(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if c := r.Containers; c.Killed > c.Acknowledged/5 || r.Harvest < 0.5 {
		t.Errorf("the containers are %+v, and the harvest is %.2f", c, r.Harvest)
	}
}
