//go:build linux

package daemon

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/driver/exec"
)

var errUnnamed = errors.New("no broker has said which store is the cluster's")

// poolStore is the store of an agent, whose link tells it the node's pool.
type poolStore struct {
	*store.Store
	pool  atomic.Pointer[string]
	known chan struct{}
}

// linkStore puts a poolStore in the place of a node's store, if it has one, and has the agent tell it what brokers say.
func linkStore(o *exec.Options) (joined func(pool string), seen func(link.StoreSeen)) {
	plain, ok := o.Store.(*store.Store)
	s, changed := &poolStore{Store: plain, known: make(chan struct{})}, make(chan struct{}, 1)
	s.pool.Store(new(""))
	o.Pool = func() string { return *s.pool.Load() }
	announce := sync.OnceFunc(func() { close(s.known) })
	joined = func(pool string) {
		s.pool.Store(&pool)
		announce()
	}
	if !ok {
		return joined, nil
	}
	o.Store, o.StoreChanged = s, changed
	var last *link.StoreSeen
	return joined, func(seen link.StoreSeen) {
		plain.Expect(seen)
		if (last == nil || *last != seen) && len(changed) == 0 { // The check that follows mends a store that has lost its id.
			changed <- struct{}{}
		}
		last = &seen
	}
}

// PutOutput waits for the agent's first link, which also says which store is the cluster's. No end could be reported before that anyway.
func (s *poolStore) PutOutput(ctx context.Context, id container.ID, pool string, parts []link.LogPart) error {
	select {
	case <-s.known:
		return s.Store.PutOutput(ctx, id, cmp.Or(pool, *s.pool.Load()), parts) // An agent of 0.2.0 noted none.
	case <-time.After(store.Silence): // An agent that is told to stop waits for this.
		return errUnnamed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// beforeLink doubts that a call was overtaken, if it began before any broker had said which store is the cluster's: a mount that
// has failed has no pending object either. A call that finds its own needs no broker.
func (s *poolStore) beforeLink(call func() error) error {
	select {
	case <-s.known:
		return call()
	default:
	}
	if err := call(); !errors.Is(err, store.ErrSuperseded) {
		return err
	}
	return errUnnamed
}

func (s *poolStore) SaveCheckpoint(ctx context.Context, a store.Attempt, dir string, limit grant.Bytes, sound func() error) error {
	return s.beforeLink(func() error { return s.Store.SaveCheckpoint(ctx, a, dir, limit, sound) })
}

func (s *poolStore) ReleaseCheckpoint(ctx context.Context, a store.Attempt) error {
	return s.beforeLink(func() error { return s.Store.ReleaseCheckpoint(ctx, a) })
}

func (s *poolStore) DiscardCheckpoint(ctx context.Context, a store.Attempt) error {
	return s.beforeLink(func() error { return s.Store.DiscardCheckpoint(ctx, a) })
}
