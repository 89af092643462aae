package bench

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/baseline"
	"sublet.example/sublet/internal/bench/fleet"
	"sublet.example/sublet/internal/history"
)

// runNodes is a worker of simulated nodes. It strikes them itself, as the scenario says.
func (a *assignment) runNodes(ctx context.Context) (err error) {
	s, err := a.Source.load()
	if err != nil {
		return err
	}
	policy, err := baseline.Lookup(a.Run.Policy, s.Name)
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
	nodes, err := fleet.Start(alive, fleet.Options{
		Scenario: s, Nodes: a.Nodes, Origin: a.origin, Brokers: a.Plan.Brokers(), CA: a.ca, Policy: policy, Sink: record,
		Log: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	if err != nil {
		return err
	}
	defer nodes.Stop()
	group, ctx := errgroup.WithContext(ctx)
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
