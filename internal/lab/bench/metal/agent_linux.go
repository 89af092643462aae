package metal

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/baseline"
	"sublet.example/sublet/internal/lab/bench/harm"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/daemon"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// agentGroup holds a node's agent and keeper, which so compete for its CPUs as they would on a real one.
const agentGroup = "agent"

// agentJob is the first line of an agent's input. Each later line is a harm.State.
type agentJob struct {
	Place    *Place
	Node     int
	Memory   grant.Bytes
	Flags    []string
	Policy   string
	Scenario string
	Origin   mono.Time
	Harm     harm.State
}

// runAgent is `sublet agent`, with taps on its link and on its host that print what passes.
func runAgent(ctx context.Context, input *json.Decoder) error {
	var job agentJob
	if err := input.Decode(&job); err != nil {
		return err
	}
	var settings daemon.Settings
	if _, err := kong.Must(&settings).Parse(job.Flags); err != nil {
		return err
	}
	settings.Forwarding = false // As in [LoneNode.StartAgent].
	policy, err := baseline.Lookup(job.Policy, job.Scenario)
	if err != nil {
		return err
	}
	scope, err := job.Place.scope(job.Node, job.Memory)
	if err == nil && !job.Place.Whole {
		err = scope.Parent.Child(agentGroup).Add(os.Getpid())
	}
	if err != nil {
		return err
	}
	daemon.StaySmall()
	var gate netfault.Gate
	gate.Set(job.Harm.Net)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for state := new(harm.State); input.Decode(state) == nil; state = new(harm.State) {
			gate.Set(state.Net)
		}
	}()
	t := &agentTap{origin: job.Origin, out: json.NewEncoder(os.Stdout), seen: map[container.ID]time.Duration{}, paused: map[container.ID]bool{}}
	t.tap = history.NewNodeTap(eventSink{print: t.print}, job.Node)
	return daemon.Run(ctx, &settings, daemon.Options{
		Log: slog.Default(), Scope: &scope, Policy: policy, Tap: t, Dial: gate.Dial,
		Watch: func(h host.Host) host.Host { t.Host = h; return t },
	})
}

// agentTap sees what crosses the link, and what the host is asked to start and shows as gone. These are printed on
// the agent's own goroutine, so their order is the true one. The agent holds its lock around each call.
type agentTap struct {
	host.Host
	origin mono.Time
	out    *json.Encoder
	tap    *history.NodeTap
	// seen has when each container that is on its way out stopped running, or gone once that is printed.
	seen map[container.ID]time.Duration
	// paused is what was last printed of each container. One of an earlier agent's is not in it at first.
	paused map[container.ID]bool
}

const gone = history.Forever

func (t *agentTap) at(now mono.Time) time.Duration { return now.Sub(t.origin) }

// print can fail only when the run is over.
func (t *agentTap) print(e *history.Event) { _ = t.out.Encode(e) }

func (t *agentTap) Hello(mono.Time, link.Hello)           {}
func (t *agentTap) Welcome(now mono.Time, w link.Welcome) { t.tap.Welcome(t.at(now), w) }
func (t *agentTap) Report(now mono.Time, r *link.Report)  { t.tap.Report(t.at(now), r) }
func (t *agentTap) Order(now mono.Time, o *link.Order)    { t.tap.Order(t.at(now), o) }
func (t *agentTap) Closed(now mono.Time)                  { t.tap.Unlinked(t.at(now)) }

func (t *agentTap) Start(id container.ID, spec *container.Spec) error {
	err := t.Host.Start(id, spec)
	if err == nil { // The work that it needs rides along, for the record's own use.
		t.paused[id] = false
		t.print(&history.Event{At: t.at(mono.Now()), Kind: history.Started, ID: id, Size: spec.Request, CPUTime: workOf(spec)})
	}
	return err
}

func (t *agentTap) Containers() []host.Container {
	list := t.Host.Containers()
	for i := range list {
		c := &list[i]
		if was, known := t.paused[c.ID]; c.Phase < host.Dying && (!known || was != c.Paused) {
			t.paused[c.ID] = c.Paused
			t.tap.Paused(t.at(mono.Now()), c.ID, c.Paused)
		}
		stopped, known := t.seen[c.ID]
		if c.Phase < host.Dying || stopped == gone {
			continue
		}
		if !known {
			stopped = t.at(c.Since)
		}
		if t.seen[c.ID] = stopped; c.Phase == host.Gone {
			t.seen[c.ID] = gone
			t.tap.Died(stopped, c.ID, c.End, c.CPU)
			t.tap.Gone(t.at(c.Since), c.ID)
		}
	}
	return list
}

func (t *agentTap) Forget(id container.ID) {
	delete(t.seen, id)
	delete(t.paused, id)
	t.Host.Forget(id)
}

// eventSink is a history that is only one node's events.
type eventSink struct {
	history.Sink
	print func(*history.Event)
}

func (s eventSink) Node(int) history.NodeSink { return s }
func (s eventSink) Step(*history.Step)        {}
func (s eventSink) Event(e *history.Event)    { s.print(e) }
