package bench

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/lab/baseline"
	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/bench/metal"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
)

// runNodes is a worker of nodes. It strikes them itself, as the scenario says.
func (a *assignment) runNodes(ctx context.Context) (err error) {
	if a.Real == nil {
		gctune.CollectSeldom()
		go keepHeapHuge()
	}
	s, err := a.Source.load()
	if err != nil {
		return err
	}
	record, err := a.openRecord()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	// The agents outlive ctx, so that a node's record ends before its link does.
	alive := context.WithoutCancel(ctx)
	failures := make(chan error, 1)
	nodes, err := a.startNodes(alive, s, record, failures)
	if err != nil {
		return err
	}
	defer nodes.Stop()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case err := <-failures:
			return err
		case <-ctx.Done():
			return nil
		}
	})
	group.Go(func() error { return a.show(ctx, record, func() glance { return glance{Census: nodes.Census()} }) })
	group.Go(func() error {
		for _, e := range s.Timeline() {
			if !a.reach(ctx, e.At) {
				break
			}
			if err := nodes.Apply(alive, &e); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// nodeSet is some running nodes, simulated or real.
type nodeSet interface {
	Apply(ctx context.Context, e *scenario.Event) error
	Census() fleet.Census
	Stop()
}

func (a *assignment) startNodes(ctx context.Context, s *scenario.Scenario, sink history.Sink, failures chan<- error) (nodeSet, error) {
	if a.Real != nil {
		return metal.Start(ctx, metal.Options{
			Place: a.Real, Scenario: s, Origin: a.origin, Brokers: a.Plan.Brokers(), CA: a.ca, Policy: a.Run.Policy, Sink: sink, Dir: a.Dir,
			Failed: func(err error) {
				select {
				case failures <- err:
				default:
				}
			},
		})
	}
	policy, err := baseline.Lookup(a.Run.Policy, s.Name)
	if err != nil {
		return nil, err
	}
	return fleet.Start(ctx, fleet.Options{
		Scenario: s, Nodes: a.Nodes, Origin: a.origin, Brokers: a.Plan.Brokers(), CA: a.ca, Policy: policy, Sink: sink,
		Peer: baseline.IsPeer(a.Run.Policy), Hollow: a.Hollow, From: a.ownAddress(s), BootOver: a.BootOver, SpareAfter: a.BootOver / 2,
		Log: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
}

// ownAddress gives each worker of a large fleet on one machine its own loopback address. Once half of the ports between
// two addresses are taken, Linux takes thirty times as long to find a free one, and a failover can use up the rest.
func (a *assignment) ownAddress(s *scenario.Scenario) net.Addr {
	if runtime.GOOS != "linux" || a.Plan.Hosts[0] != loopback || s.Size() <= nodesPerWorker {
		return nil
	}
	return &net.TCPAddr{IP: net.IPv4(127, 1, byte(a.Nodes[0]>>8), byte(a.Nodes[0]))} //nolint:gosec // A worker's first node is its number.
}

// record is where a worker writes its share of the history.
type record interface {
	history.Sink
	Flush() error
	Close() error
}

func (a *assignment) openRecord() (record, error) {
	if a.History == "" {
		return unrecorded{}, nil
	}
	return history.Create(a.History, a.Name, a.Run)
}

type unrecorded struct{ fleet.Nowhere }

func (unrecorded) Flush() error { return nil }
func (unrecorded) Close() error { return nil }
