package metal

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
)

const ms = time.Millisecond

type written struct {
	steps  []history.Step
	events []string
}

func (w *written) Step(s *history.Step) { w.steps = append(w.steps, *s) }
func (w *written) Event(e *history.Event) {
	w.events = append(w.events, fmt.Sprint(e.At, " ", e.Kind, " ", e.ID, " ", e.CPUTime))
}

func newRecord() (*record, *written) {
	w := new(written)
	return &record{sink: w, running: map[container.ID]*task{}, replicas: []*latencies{{target: 40 * ms}}}, w
}

func (r *record) stepThrough(from, to time.Duration) {
	for at := from; at <= to; at += history.StepLength {
		r.step(&openStep{Step: history.Step{At: at}, placed: []int32{0}, within: []int32{0}})
	}
}

func TestASlowOrUnansweredRequestHurtsTheStepInWhichItArrived(t *testing.T) {
	r, w := newRecord()
	s := &served{Through: 810 * ms}
	for at := ms; at < 800*ms; at += ms / 2 { // 200 in each step.
		took := 4 * ms
		if at == 150*ms || at == 151*ms || at >= 350*ms && at <= 351*ms { // Two are a hundredth; three are more.
			took = 41 * ms
		}
		s.Arrived, s.Took = append(s.Arrived, at), append(s.Took, took)
	}
	r.served(0, s)
	r.stepThrough(100*ms, time.Second+lag)
	var hurt []time.Duration
	for _, step := range w.steps {
		if len(step.HurtCPU) > 0 {
			hurt = append(hurt, step.At)
		}
	}
	if !slices.Equal(hurt, []time.Duration{400 * ms, 900 * ms, 1000 * ms}) || len(w.steps[9].Seconds) != 1 || len(w.steps[0].Requests) != 199 {
		t.Errorf("hurt at %v; the second is %v, and the first step has %d requests", hurt, w.steps[9].Seconds, len(w.steps[0].Requests))
	}
}

func TestAnEndCountsOnceAndOnlyForItsWork(t *testing.T) {
	r, w := newRecord()
	r.event(history.Event{At: 10 * ms, Kind: history.Started, ID: "a", Size: grant.Resources{CPU: 500}, CPUTime: time.Second})
	r.event(history.Event{At: 500 * ms, Kind: history.Unlinked})
	for range 2 { // From the machine, and then from the agent.
		r.event(history.Event{At: 300 * ms, Kind: history.Died, ID: "a", Reason: container.Exited, CPUTime: 1200 * ms})
		r.event(history.Event{At: 600 * ms, Kind: history.Gone, ID: "a"})
	}
	r.close(time.Minute)
	want := []string{
		fmt.Sprint("10ms ", history.Started, " a 0s"), fmt.Sprint("300ms ", history.Died, " a 1s"),
		fmt.Sprint("500ms ", history.Unlinked, "  0s"), fmt.Sprint("600ms ", history.Gone, " a 0s"),
	}
	if !slices.Equal(w.events, want) || r.census.Running != 0 || r.census.Finished != 1 {
		t.Errorf("got %q, and %+v", w.events, r.census)
	}
}

func TestOnlyAnEmptyNodesLeftoversAreNotBatchMemory(t *testing.T) {
	r, _ := newRecord()
	recorded := func(charged grant.Bytes) grant.Bytes {
		s := &openStep{held: charged}
		s.Batch.Memory = charged
		r.step(s)
		return s.Batch.Memory
	}
	kernels := &openStep{}
	kernels.Batch.Memory = 3 * grant.MiB
	if r.step(kernels); kernels.Batch.Memory != 0 {
		t.Errorf("the kernel's own %v count as an empty node's", kernels.Batch.Memory)
	}
	if under, over := recorded(grant.MiB-1), recorded(grant.MiB); under != 0 || over != grant.MiB {
		t.Errorf("an empty node has %v and %v", under, over)
	}
	for _, kind := range []history.Kind{history.Started, history.Died} {
		if r.event(history.Event{Kind: kind, ID: "a"}); recorded(1) != 1 {
			t.Errorf("a container's memory is hidden after %v", kind)
		}
	}
}

func TestAFleetThatDoesNotFitIsRefusedWithTheReason(t *testing.T) {
	const file = `{name: t, duration: 10s, fleet: [{name: g, nodes: %s, services: []}], faults: [%s],
batch: {per_hour: 1, tasks: [{share: 1, cpu: 1, memory: %s, median: 1s, sigma: 0, max: 1s}]}}`
	for want, parts := range map[string][]any{
		"doesn't fit this machine: its 5000 nodes need 40000 cores": {"5000, cpu: 8, memory: 1Gi", "", "1Gi"},
		"doesn't fit":           {"1, cpu: 1, memory: 60000Gi", "", "1Gi"},
		"whole cores":           {"1, cpu: 1.5, memory: 1Gi", "", "1Gi"},
		"a real task needs":     {"1, cpu: 1, memory: 1Gi", "", "1Mi"},
		"that share one kernel": {"1, cpu: 1, memory: 1Gi", "{at: 1s, do: kill, target: nodes}", "1Gi"},
	} {
		s, err := scenario.Parse("t.yaml", fmt.Appendf(nil, file, parts...))
		if err == nil {
			err = NewPlace(Style{}, 1).Fit(s, s.Nodes())
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	}
}

func TestAPausedTaskDoesNotLowerTheOthersSpeed(t *testing.T) {
	r, w := newRecord()
	for _, id := range []container.ID{"a", "b"} {
		r.event(history.Event{Kind: history.Started, ID: id, Size: grant.Resources{CPU: grant.Core}})
	}
	r.event(history.Event{Kind: history.Suspended, ID: "b"})
	r.step(&openStep{Step: history.Step{At: 100 * ms, Batch: grant.Resources{CPU: grant.Core}}})
	r.close(time.Second)
	if w.steps[0].Speed != 1 || len(w.events) != 3 {
		t.Errorf("speed %v, events %v", w.steps[0].Speed, w.events)
	}
}
