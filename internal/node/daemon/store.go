//go:build linux

package daemon

import (
	"context"
	"sync"
	"sync/atomic"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/runner"
)

// poolStore marks output with the node's pool, which says who may read it once the ledger has forgotten its container.
type poolStore struct {
	*store.Store
	pool  atomic.Pointer[string]
	known chan struct{}
}

// markPool puts a poolStore in the place of a node's store, if it has one, and returns what tells that of each link's pool.
func markPool(o *runner.Options) (joined func(pool string)) {
	plain, ok := o.Store.(*store.Store)
	if !ok {
		return nil
	}
	s := &poolStore{Store: plain, known: make(chan struct{})}
	o.Store = s
	announce := sync.OnceFunc(func() { close(s.known) })
	return func(pool string) {
		s.pool.Store(&pool)
		announce()
	}
}

// PutOutput waits for the agent's first link. No end could be reported before that anyway.
func (s *poolStore) PutOutput(ctx context.Context, id container.ID, parts []link.LogPart) error {
	select {
	case <-s.known:
		return s.ForPool(*s.pool.Load()).PutOutput(ctx, id, parts)
	case <-ctx.Done():
		return ctx.Err()
	}
}
