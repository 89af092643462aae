package metal

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/bench/harm"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/lab/simnode"
	"sublet.example/sublet/mono"
)

// Fleet is a scenario's nodes, running. Census may be called at any time, and the rest by one goroutine.
type Fleet struct {
	opts  Options
	model *simnode.Fleet // Only for the ceiling, which no real machine can show.
	nodes []*realNode
	held  []net.Listener

	stop  context.CancelFunc
	loads sync.WaitGroup
}

// Start boots the nodes of a Place that has been prepared. They run until Stop.
func Start(ctx context.Context, opts Options) (*Fleet, error) {
	f := &Fleet{opts: opts, model: simnode.NewFleet(opts.Scenario)}
	ctx, f.stop = context.WithCancel(ctx)
	for _, which := range opts.Place.nodes(opts.Scenario) {
		n, err := newNode(f, which)
		if err == nil {
			f.nodes = append(f.nodes, n)
			err = n.settleLocked()
		}
		if err != nil {
			f.Stop()
			return nil, err
		}
		f.loads.Go(func() {
			if err := n.load.run(ctx); err != nil {
				opts.Failed(err)
			}
		})
	}
	return f, nil
}

func (f *Fleet) now() time.Duration { return mono.Now().Sub(f.opts.Origin) }

// Apply does or undoes a fault on agents, and records it.
func (f *Fleet) Apply(_ context.Context, e *scenario.Event) error {
	var struck []int
	for _, n := range f.nodes {
		if !slices.Contains(e.Nodes, n.which.Index) {
			continue
		}
		if err := n.apply(e); err != nil {
			return err
		}
		struck = append(struck, n.which.Index)
	}
	if len(struck) > 0 && !e.Undo {
		record := harm.Record(e, f.now())
		record.Nodes = struck
		f.opts.Sink.Fault(record)
	}
	return nil
}

// Stop ends every node's record, and kills its agent and its services. [Place.Sweep] removes the rest.
func (f *Fleet) Stop() {
	f.stop()
	f.loads.Wait()
	for _, n := range f.nodes {
		n.stop()
	}
	for _, l := range f.held {
		_ = l.Close()
	}
}

// Census adds up the nodes' own records.
func (f *Fleet) Census() (sum fleet.Census) {
	for _, n := range f.nodes {
		n.record.mu.Lock()
		sum.Add(n.record.census)
		n.record.mu.Unlock()
	}
	return sum
}
