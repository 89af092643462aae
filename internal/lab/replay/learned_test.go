package replay

import (
	"testing"

	"sublet.example/sublet/internal/lab/scenario"
)

// The services have requested all of the node, and the tasks stay in small pages.
func TestALearnedSurgeLendsMoreAndOnePastTheRecordStillGivesAllBackInTime(t *testing.T) {
	t.Parallel()
	run := func(past Past, load, rise string) (harvest float64, violations map[string]int64) {
		s, err := scenario.Parse("test", []byte(`
name: test
duration: 100s
fleet:
  - {name: n, nodes: 2, cpu: 32, memory: 128Gi, services: [{name: s, cpu_request: 32, memory_request: 124Gi, p99_target: 40ms,
     cpu: {points: [[0s, 0.4], [80s, 0.4], [81s, `+load+`]]}, memory: {points: [[0s, 0.3], [80s, 0.3], [`+rise+`, 0.98]]}}]}
batch: {per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 2Gi, huge: 0, median: 20s, sigma: 0.5, max: 50s}]}`))
		if err != nil {
			t.Fatal(err)
		}
		r := mustRun(t, s, Options{Past: past})
		return r.HarvestOverCeiling, r.Violations
	}
	plain, _ := run("", "0.7", "95s")
	if learned, broken := run(Alike, "0.7", "95s"); learned < 1.5*plain || broken["restore"] > 0 {
		t.Errorf("it harvests %.2f, and %.2f by default, with the violations %v", learned, plain, broken)
	}
	if _, broken := run(Alike, "0.96", "80200ms"); broken["restore"] > 0 {
		t.Errorf("a harsh surge that it has seen: %v", broken)
	}
	if _, broken := run(Calm, "0.96", "80200ms"); broken["withheld"]+broken["overlent"] > 0 || broken["restore"] == 0 {
		t.Errorf("a harsh surge that it has not seen should slow the service, and no more: %v", broken)
	}
}
