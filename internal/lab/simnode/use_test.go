package simnode

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/node/host"
)

func TestTheRooflineIsWhatSlowThreadsMakeOfTheIdleMemory(t *testing.T) {
	s := testScenario(t, "cpu_request: 8, memory_request: 16Gi, cpu: {points: [[0s, 0.5]]}, memory: {points: [[0s, 0.75]]}")
	for _, threads := range []int{0, 1, 4} {
		s.Batch.ThreadsPerCore = threads
		r := rigOf(s)
		r.start("a", 1, 2, time.Hour)
		r.start("b", 1, 2, time.Hour)
		r.runTo(time.Second)
		near(t, "the ceiling", r.steps[5].Ceiling.Cores(), 2, 0.001)
		near(t, "the roofline, beside what a full node gets", r.steps[5].Roofline.Cores(), r.steps[5].Batch.CPU.Cores(), 0.001)
	}
}

func TestATaskTakesOnlyWhatItUses(t *testing.T) {
	r := newRig(t, "[[0s, 0.1]]", "[[0s, 0.1]]")
	_ = r.Enforce(host.Limits{Resources: grant.Resources{CPU: 2 * grant.Core}, High: 3 * grant.GiB})
	r.start("a", 4, 8, time.Second, "--unused-cpu=0.75", "--unused-memory=0.75")
	r.runTo(2 * time.Second)
	use := grant.Resources{CPU: grant.Core, Memory: 2 * grant.GiB}
	if got := r.steps[5].Batch; got != use || r.event(history.Started, "a").Amount != use {
		t.Errorf("it takes %v, and is recorded as %+v", got, r.event(history.Started, "a"))
	}
	if end := r.event(history.Died, "a"); end.At.Round(ms) != 1100*ms || end.CPUTime.Round(ms) != time.Second {
		t.Errorf("it ended at %v, with %v of work", end.At, end.CPUTime)
	}
}
