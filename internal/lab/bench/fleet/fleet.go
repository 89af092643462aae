// Package fleet runs simulated nodes on the real clock, many to a process. Each has the real agent, its own
// certificate and its own connection.
package fleet

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"sublet.example/sublet/internal/lab/bench/harm"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/lab/simnode"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// GroupLabel is the label that holds the name of a node's group.
const GroupLabel = "group"

// Options says which nodes to run, and against what.
type Options struct {
	Scenario *scenario.Scenario
	Nodes    []int     // Indexes into the scenario's fleet.
	Origin   mono.Time // The start of the run.
	Brokers  []string
	CA       *pki.CA
	Policy   planner.Maker // Nil means the default.
	Peer     bool          // Policy is another system's. See simnode.Fleet.Peer.
	Sink     history.Sink  // Nil keeps no history.
	Log      *slog.Logger  // Nil discards.
}

// Fleet is some running nodes. Census may be called at any time, and the rest by one goroutine.
type Fleet struct {
	opts  Options
	nodes map[int]*node
	turns turns
}

// Start boots the nodes. They run until Stop.
func Start(ctx context.Context, opts Options) (*Fleet, error) {
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	if opts.Sink == nil {
		opts.Sink = Nowhere{}
	}
	f := &Fleet{opts: opts, nodes: make(map[int]*node, len(opts.Nodes)), turns: newTurns()}
	machines, all := simnode.NewFleet(opts.Scenario), opts.Scenario.Nodes()
	machines.Peer = opts.Peer
	for _, index := range opts.Nodes {
		n, err := newNode(f, machines, all[index])
		if err == nil {
			f.nodes[index] = n
			err = n.settle(ctx)
		}
		if err != nil {
			f.Stop()
			return nil, err
		}
	}
	return f, nil
}

func (f *Fleet) now() time.Duration { return mono.Now().Sub(f.opts.Origin) }

// Apply does or undoes a fault on those of its agents or nodes that run here, and records it.
func (f *Fleet) Apply(ctx context.Context, e *scenario.Event) error {
	var hit []int
	for _, index := range e.Nodes {
		if n := f.nodes[index]; n != nil {
			n.apply(e)
			if err := n.settle(ctx); err != nil {
				return err
			}
			hit = append(hit, index)
		}
	}
	if len(hit) > 0 && !e.Undo {
		record := harm.Record(e, f.now())
		record.Nodes = hit
		f.opts.Sink.Fault(record)
	}
	return nil
}

// Stop ends every node's record, and drops its agent.
func (f *Fleet) Stop() {
	for _, n := range f.nodes {
		n.live.Stop()
		n.live.Lock()
		n.dropAgent()
		n.live.Unlock()
	}
}

// Census adds up the nodes' own records.
func (f *Fleet) Census() Census {
	var sum Census
	for _, n := range f.nodes {
		n.live.Lock()
		sum.Add(n.counter.Census)
		n.live.Unlock()
	}
	return sum
}
