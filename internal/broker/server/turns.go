package server

import (
	"context"

	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/mono"
)

// turns holds the callers whose pool has used up its part of the core's queues. A stream that waits here is not read, so
// flow control stops its sender. The server's lock guards it.
type turns struct {
	byPool map[string]*semaphore.Weighted // Only its holder looks for room. The ledger knows each pool.
	moved  chan struct{}                  // Nil unless somebody waits for it to be closed.
}

func (t *turns) wakeLocked() {
	if t.moved != nil {
		close(t.moved)
		t.moved = nil
	}
}

// inPoolsTurn calls f under the lock once a pool has room for so many requests, or ctx has ended. It does not flush.
func (s *server) inPoolsTurn(ctx context.Context, pool string, requests int, f func(now mono.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := &s.turns; s.core.MustWait(s.now(), pool, requests) {
		if t.byPool[pool] == nil {
			t.byPool[pool] = semaphore.NewWeighted(1)
		}
		turn := t.byPool[pool]
		s.flushLocked(s.now())
		s.mu.Unlock()
		err := turn.Acquire(ctx, 1)
		if s.mu.Lock(); err == nil {
			defer turn.Release(1)
		}
		for err == nil && s.core.MustWait(s.now(), pool, requests) {
			if t.moved == nil {
				t.moved = make(chan struct{})
			}
			moved := t.moved
			s.flushLocked(s.now())
			s.mu.Unlock()
			_, err = await(ctx, moved)
			s.mu.Lock()
		}
	}
	f(s.now())
}
