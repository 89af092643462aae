package replay

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/host"
)

const (
	// longRun is the node-steps from which one control plane, on its one goroutine, takes several minutes.
	longRun = 300_000_000
	// clusterSize is as many nodes as stay in one core's cache.
	clusterSize = 64
)

// Clusters returns how many separate clusters a run's fleet is dealt out to. Each has its own brokers, ledger and
// scheduler, and needs nothing from the others. That is harder on placement, which has fewer nodes and tasks to
// choose from, and so it is done only for a long run whose nodes share nothing but a backlog.
func Clusters(s *scenario.Scenario, o Options) (int, error) {
	divisible := s.Batch.Backlog && len(s.Batch.Bursts)+len(s.Faults) == 0 && o.History == "" && o.Also == nil
	switch {
	case o.Clusters > s.Size():
		return 0, fmt.Errorf("clusters: %d is more than the %d nodes", o.Clusters, s.Size())
	case o.Clusters > 1 && !divisible:
		return 0, errors.New("clusters: more than 1 needs a backlog, and no bursts, faults or saved history")
	case o.Clusters > 0:
		return o.Clusters, nil
	case divisible && int64(s.Size())*int64(s.Duration/host.Step) >= longRun:
		return (s.Size() + clusterSize - 1) / clusterSize, nil
	}
	return 1, nil
}

// cluster is one of several. Nodes are dealt out in turn, so each cluster has its share of every group.
type cluster struct{ index, of int }

func (c cluster) has(node int) bool { return node%c.of == c.index }

// runClusters gives each cluster one CPU at a time, and merges their summaries.
func runClusters(ctx context.Context, s *scenario.Scenario, head *history.Run, o Options) (*report.Summary, error) {
	var (
		mu      sync.Mutex
		merged  *report.Summary
		reached time.Duration // The mean over the clusters.
	)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(o.CPUs)
	for index := range head.Clusters {
		alone := o
		alone.CPUs, alone.Progress = 1, func(now time.Duration) {
			if o.Progress != nil && now%time.Minute == 0 {
				mu.Lock()
				defer mu.Unlock()
				reached += time.Minute / time.Duration(head.Clusters)
				o.Progress(reached)
			}
		}
		group.Go(func() error {
			summary, err := runCluster(ctx, s, head, cluster{index, head.Clusters}, alone)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if merged == nil {
				merged = summary
				return nil
			}
			return merged.Merge(summary)
		})
	}
	err := group.Wait()
	return merged, err
}
