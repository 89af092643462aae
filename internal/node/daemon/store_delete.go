//go:build linux

package daemon

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/base/store"
)

// checkpointDeleter returns what takes a broker's keys, or nil if the node has no store. It passes over a key that it is deleting
// already, and any that it has no room for: the scheduler asks until they are gone.
func checkpointDeleter(ctx context.Context, nodeStore any, log *slog.Logger) func(pool string, keys []string) {
	s, ok := nodeStore.(*store.Store)
	if !ok {
		return nil
	}
	var underWay sync.Map
	var deletions errgroup.Group
	deletions.SetLimit(apipb.MaxCheckpointKeys / 2) // It leaves calls to the store for the node's own containers.
	return func(pool string, keys []string) {
		for _, key := range keys {
			deletions.TryGo(func() error {
				if _, twice := underWay.LoadOrStore([2]string{pool, key}, true); twice {
					return nil
				}
				defer underWay.Delete([2]string{pool, key})
				if err := s.DeleteCheckpoint(ctx, pool, key); err != nil && ctx.Err() == nil {
					log.Warn("a finished task's checkpoint can't be deleted", "key", key, "cause", err)
				}
				return nil
			})
		}
	}
}
