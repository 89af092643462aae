package replay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/lab/judge/history"
)

// smallPaged is the line of a mix whose tasks an awake and packed node can't hold. Nothing else requests as much.
const smallPaged = "cpu: 1, memory: 2Gi, median: 20s, sigma: 0, max: 20s, huge: 0"

// fates follows those tasks.
type fates struct {
	starts     map[queue.TaskID][]time.Duration
	finishedAt map[queue.TaskID]time.Duration
}

func (f *fates) Node(int) history.NodeSink { return f }
func (f *fates) Fleet(*history.Event)      {}
func (f *fates) Fault(history.Fault)       {}
func (f *fates) Step(*history.Step)        {}

func (f *fates) Event(e *history.Event) {
	switch _, task := queue.TaskOf(e.ID); {
	case e.Kind == history.Started && e.Size.Memory >= 2*grant.GiB:
		f.starts[task] = append(f.starts[task], e.At)
	case e.Kind == history.Died && e.Reason == container.Exited && f.starts[task] != nil:
		f.finishedAt[task] = e.At
	}
}

const packed = "cpu_request: 6, memory_request: 12Gi"

func smallNodes(name string, nodes int, requested, load string) string {
	return fmt.Sprintf(`
  - {name: %s, nodes: %d, cpu: 6, memory: 12Gi, start_hook: true, services: [{name: web, %s,
      work: 1ms, p99_target: 40ms, cpu: {points: %s}, memory: {points: [[0s, 0.1]]}}]}`, name, nodes, requested, load)
}

func fatesIn(t *testing.T, duration, fleet, batch string) *fates {
	t.Parallel()
	f := &fates{map[queue.TaskID][]time.Duration{}, map[queue.TaskID]time.Duration{}}
	trial := Trial{MayStandEmpty: true, Scenario: fmt.Sprintf("name: small\nseed: 1\nduration: %s\nwarmup: 10s\nfleet:%s\nbatch: %s\n", duration, fleet, batch)}
	if _, err := trial.Run(t.Context(), Options{Also: f}); err != nil {
		t.Fatal(err)
	}
	return f
}

const fourSmallPaged = "{per_hour: 0, bursts: [{at: 15s, containers: 4}], tasks: [{share: 1, " + smallPaged + "}]}"

func TestTasksThatNoNodeCanHoldWaitUnstartedAndFinishOnceOneCan(t *testing.T) {
	const asleep = 15 * time.Minute
	f := fatesIn(t, "19m", smallNodes("packed", 2, packed, "[[0s, 0.3], [15m, 0.3], [15m1s, 0.01]]"), fourSmallPaged)
	for task, starts := range f.starts {
		for _, at := range starts {
			if at > 2*time.Minute && at < asleep {
				t.Errorf("task %d was started at %v, only to be killed", task, at)
			}
		}
	}
	if len(f.finishedAt) != 4 {
		t.Errorf("they started at %v, and finished at %v", f.starts, f.finishedAt)
	}
}

func TestATaskThatNoNodeCanHoldIsKilledOnlyOnce(t *testing.T) {
	f := fatesIn(t, "3m", smallNodes("packed", 2, packed, "[[0s, 0.3]]"), strings.Replace(fourSmallPaged, "containers: 4", "containers: 1", 1))
	if len(f.starts[1]) != 1 {
		t.Errorf("it was started at %v", f.starts)
	}
}

// awakeFleet has one node in ten with room for them. The others lend more, so placement prefers those.
var awakeFleet = smallNodes("packed", 9, packed, "[[0s, 0.3]]") + smallNodes("roomy", 1, "cpu_request: 4, memory_request: 6Gi", "[[0s, 0.7]]")

func TestTasksInSmallPagesFindTheOneNodeThatCanHoldThem(t *testing.T) {
	if f := fatesIn(t, "5m", awakeFleet, fourSmallPaged); len(f.finishedAt) != 4 {
		t.Errorf("they started at %v, and finished at %v", f.starts, f.finishedAt)
	}
}

func TestTasksInSmallPagesFinishInAnEndlessBacklogOfOthers(t *testing.T) {
	f := fatesIn(t, "40m", awakeFleet, `{per_hour: backlog, tasks: [{share: 0.005, `+smallPaged+`},
  {share: 0.995, cpu: 1, memory: 1536Mi, median: 40s, sigma: 0.5, max: 2m, huge: 0.97}]}`)
	early := 0
	for task, starts := range f.starts {
		if starts[0] < 20*time.Minute {
			if early++; f.finishedAt[task] == 0 {
				t.Errorf("task %d was started at %v, and never finished", task, starts)
			}
		}
	}
	if early < 3 {
		t.Errorf("only %d were tried", early)
	}
}

func TestTasksTooLargeToFreeEvenInHugePagesWaitUnstarted(t *testing.T) {
	for _, size := range []string{"16Gi", "40Gi"} {
		t.Run(size, func(t *testing.T) {
			f := fatesIn(t, "20m", `
  - {name: packed, nodes: 1, cpu: 16, memory: 64Gi, start_hook: true, services: [{name: web, cpu_request: 16, memory_request: 64Gi,
      work: 1ms, p99_target: 40ms, cpu: {points: [[0s, 0.3]]}, memory: {points: [[0s, 0.1]]}}]}`,
				"{per_hour: 0, bursts: [{at: 70s, containers: 1}], tasks: [{share: 1, cpu: 2, memory: "+size+", median: 20s, sigma: 0, max: 20s, huge: 0.97}]}")
			if starts := f.starts[1]; len(starts) == 0 || starts[len(starts)-1] > 2*time.Minute {
				t.Errorf("it was started at %v", starts)
			}
		})
	}
}
