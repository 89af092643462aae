// Package fleet runs simulated nodes on the real clock, many to a process. Each has the real agent, its own
// certificate and its own connection.
package fleet

import (
	"cmp"
	"context"
	"log/slog"
	"net"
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
	// TakesPods has the nodes admit lent pods, each of which prints one line, and runs until it is stopped or killed.
	TakesPods bool
	// Hollow is how many hollow nodes copy each one that is simulated in full. Apply does not strike them.
	Hollow     int
	From       net.Addr      // The address from which all nodes dial. Optional.
	BootOver   time.Duration // The time over which the nodes boot.
	SpareAfter time.Duration // As in agent.Options.
}

// Fleet is some running nodes. Census may be called at any time, and the rest by one goroutine.
type Fleet struct {
	opts   Options
	nodes  map[int]*node
	hollow []*hollow
	turns  turns
}

// Start boots the nodes. They run until Stop.
func Start(ctx context.Context, opts Options) (*Fleet, error) {
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	if opts.Sink == nil {
		opts.Sink = Nowhere{}
	}
	if opts.Policy == nil {
		opts.Policy = planner.New
	}
	f := &Fleet{opts: opts, nodes: make(map[int]*node, len(opts.Nodes)), turns: newTurns()}
	if err := f.boot(ctx); err != nil {
		f.Stop()
		return nil, err
	}
	return f, nil
}

func (f *Fleet) boot(ctx context.Context) error {
	machines, all := simnode.NewFleet(f.opts.Scenario), f.opts.Scenario.Nodes()
	machines.Peer = f.opts.Peer
	models := map[int]*node{} // The newest of each group.
	began := time.Now()
	for i, index := range f.opts.Nodes {
		time.Sleep(f.opts.BootOver*time.Duration(i)/time.Duration(len(f.opts.Nodes)) - time.Since(began))
		which := all[index]
		if of := models[which.Group]; of != nil && of.model != nil && len(*of.model.copies.Load()) < f.opts.Hollow {
			h, err := f.startHollow(ctx, which, of)
			if err != nil {
				return err
			}
			f.hollow = append(f.hollow, h)
			continue
		}
		n, err := newNode(f, machines, which)
		if err != nil {
			return err
		}
		f.nodes[index], models[which.Group] = n, n
		if err := n.settle(ctx); err != nil {
			return err
		}
	}
	return nil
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
	for _, h := range f.hollow {
		h.stop()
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
	for _, h := range f.hollow {
		sum.Add(h.census())
	}
	return sum
}
