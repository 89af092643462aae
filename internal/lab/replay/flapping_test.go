package replay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/lab/judge/history"
)

// turns is when batch started, finished, was killed and hurt a service.
type turns struct{ starts, exits, kills, hurts []time.Duration }

func (h *turns) Node(int) history.NodeSink { return h }
func (h *turns) Fleet(*history.Event)      {}
func (h *turns) Fault(history.Fault)       {}

func (h *turns) Event(e *history.Event) {
	switch {
	case e.Kind == history.Started:
		h.starts = append(h.starts, e.At)
	case e.Kind == history.Died && e.Reason == container.Exited:
		h.exits = append(h.exits, e.At)
	case e.Kind == history.Died:
		h.kills = append(h.kills, e.At)
	}
}

func (h *turns) Step(s *history.Step) {
	if len(s.HurtCPU) > 0 {
		h.hurts = append(h.hurts, s.At)
	}
}

func countBetween(times []time.Duration, from, until time.Duration) (n int) {
	for _, at := range times {
		if from <= at && at < until {
			n++
		}
	}
	return n
}

// turnsOf runs one largeNode, with some changes to its scenario.
func turnsOf(t *testing.T, duration, loads string, changes ...string) *turns {
	t.Helper()
	trial, h := largeNode(duration, loads), new(turns)
	trial.Mischief.Policies = tenMinutesStated
	trial.Scenario = strings.NewReplacer(append(changes, "nodes: 2", "nodes: 1")...).Replace(trial.Scenario)
	if _, err := trial.Run(t.Context(), Options{Also: h}); err != nil {
		t.Fatal(err)
	}
	return h
}

func TestSuddenSurgesOfMemoryThatKeepReturningNoLongerEmptyANode(t *testing.T) {
	h := turnsOf(t, "8m", `cpu: {points: [[0s, 0.4]]}, memory: {points: [[0s, 0.6],
      [60s, 0.6], [60.001s, 0.9], [70s, 0.9], [71s, 0.6], [120s, 0.6], [120.001s, 0.9], [130s, 0.9], [131s, 0.6],
      [300s, 0.6], [300.001s, 0.9], [310s, 0.9], [311s, 0.6], [420s, 0.6], [420.001s, 0.9], [430s, 0.9], [431s, 0.6]]}`,
		"126Gi", "110Gi", "max: 10m", "max: 3m, huge: 0.97")
	first, later := countBetween(h.kills, 0, 3*time.Minute), countBetween(h.kills, 3*time.Minute, time.Hour)
	if finished := countBetween(h.exits, 3*time.Minute, time.Hour); first == 0 || later > 0 || finished < 5 {
		t.Errorf("the first two surges killed %d, and the next two %d, while %d finished", first, later, finished)
	}
}

func TestABusyNodeDoesNotTakeBackTheTasksThatRanOutOfPatienceThere(t *testing.T) {
	for load, reopens := range map[string]bool{"0.8": false, "0.3": true} {
		h := turnsOf(t, "14m", `cpu: {points: [[0s, 0.8], [620s, 0.8], [621s, `+load+`]]}, memory: {points: [[0s, 0.2]]}`,
			"memory: 3Gi, median: 2m, sigma: 0.9", "memory: 64Mi, median: 4m")
		if len(h.kills) == 0 {
			t.Fatal("none ran out of patience")
		}
		soon, ever := countBetween(h.starts, h.kills[0], h.kills[0]+time.Minute), countBetween(h.starts, h.kills[0], time.Hour)
		if soon > 0 != reopens || ever == 0 {
			t.Errorf("at a load of %s afterwards, it started %d within a minute, and %d in all", load, soon, ever)
		}
	}
}

func TestAJumpFromAQuietMachineToAFullOneCostsNoBadStep(t *testing.T) {
	h := turnsOf(t, "110s", `cpu: {points: [[0s, 0.5], [90s, 0.5], [90.001s, 0.93]]}, memory: {points: [[0s, 0.2]]}`, "max: 10m", "max: 2m")
	var broken error
	if len(h.hurts) > 0 {
		broken = fmt.Errorf("the service missed its target at %v", h.hurts)
	}
	knownbug.Shows(t, "jumps-miss-in-one-minute", `at \[1m30\.\d+s\]$`, broken)
}
