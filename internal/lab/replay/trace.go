package replay

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/internal/lab/judge/history"
)

// Trace is a history.Sink that keeps a trial's events as text, for whoever must find out why it failed.
// It is for one goroutine.
type Trace struct {
	// Only narrows the trace to the node of this name, and adds each of its steps.
	Only string

	world *world
	lines []traced
}

// StepLegend explains the steps in a Trace.
const StepLegend = `A step shows cores and GiB. After the bar, each container's huge/all GiB:
c is being collapsed, p paused, w warned, x dying.`

type traced struct {
	at   time.Duration
	text string
}

var kindNames = map[history.Kind]string{
	history.Started: "started", history.Died: "died", history.Gone: "gone", history.Changed: "changed",
	history.Suspended: "paused", history.Resumed: "resumed",
	history.Welcomed: "welcomed", history.Reported: "reported", history.Granted: "granted", history.Ordered: "ordered",
	history.Unlinked: "unlinked", history.Requested: "scheduler requested", history.Answered: "scheduler answered",
	history.Settled: "scheduler read", history.Held: "scheduler holds", history.Forgot: "scheduler forgot",
}

// Node implements history.Sink.
func (t *Trace) Node(index int) history.NodeSink { return nodeTrace{t, index} }

type nodeTrace struct {
	*Trace
	index int
}

func (t nodeTrace) Step(s *history.Step) {
	if t.world == nil || t.world.nodes[t.index].name != t.Only {
		return
	}
	text := fmt.Sprintf("step  idle %.2f %.1fGi  batch %.2f %.1fGi  speed %.2f  ", s.Idle.CPU.Cores(), s.Idle.Memory.GiB(), s.Batch.CPU.Cores(), s.Batch.Memory.GiB(), s.Speed)
	if len(s.HurtCPU) > 0 {
		text += "MISSED  "
	}
	if len(s.HurtMemory) > 0 {
		text += "LACKED MEMORY  "
	}
	t.lines = append(t.lines, traced{s.At, text + t.world.nodes[t.index].machine.Dump()})
}

// Names lists the nodes of the trial that was traced.
func (t *Trace) Names() (names []string) {
	for _, n := range t.world.nodes {
		names = append(names, n.name)
	}
	return names
}

// Fleet implements history.Sink.
func (t *Trace) Fleet(e *history.Event) { t.Event(e) }

// Fault implements history.Sink.
func (t *Trace) Fault(f history.Fault) {
	t.lines = append(t.lines, traced{f.At, fmt.Sprintf("fault %+v", f)})
}

// Event implements history.NodeSink.
func (t *Trace) Event(e *history.Event) {
	if t.Only != "" && e.Node != history.NoNode && t.world.nodes[e.Node].name != t.Only {
		return
	}
	if name, ok := kindNames[e.Kind]; ok {
		t.lines = append(t.lines, traced{e.At, strings.Join(slices.Concat(
			[]string{fmt.Sprint("node ", e.Node), name},
			field("id", e.ID), field("version", e.Version), field("falls", e.Falls), field("size", e.Size),
			field("amount", e.Amount), field("stamp", time.Duration(e.Stamp)), field("outcome", e.Outcome),
			field("refusal", e.Refusal), field("reason", e.Reason), field("condition", e.Condition),
		), "  ")})
	}
}

func field[T comparable](name string, value T) []string {
	if value == *new(T) {
		return nil
	}
	return []string{fmt.Sprint(name, "=", value)}
}

// Print writes the events in order of time.
func (t *Trace) Print(w io.Writer) {
	slices.SortStableFunc(t.lines, func(a, b traced) int { return cmp.Compare(a.at, b.at) })
	for _, l := range t.lines {
		fmt.Fprintf(w, "%8.4f  %s\n", l.at.Seconds(), l.text)
	}
}
