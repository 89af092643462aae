package member

import (
	"sync"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
)

// endsWaits wakes the readers of a pool's ends only when that pool has news. Woken by every entry, one pool's readers would
// take the CPU that all pools' ticks need.
type endsWaits struct {
	mu     sync.Mutex
	byPool map[string]endsWait
}

type endsWait struct {
	head  grant.Cursor
	moved chan struct{}
}

// next returns a channel that is closed once the pool's newest end is another than it is in l, which must not change meanwhile.
func (e *endsWaits) next(l *ledger.Ledger, pool string) <-chan struct{} {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byPool == nil {
		e.byPool = map[string]endsWait{}
	}
	if _, ok := e.byPool[pool]; !ok {
		e.byPool[pool] = endsWait{l.EndsHead(pool), make(chan struct{})}
	}
	return e.byPool[pool].moved
}

// wake must follow each change of the ledger.
func (e *endsWaits) wake(l *ledger.Ledger) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for pool, w := range e.byPool {
		if l.EndsHead(pool) != w.head {
			close(w.moved)
			delete(e.byPool, pool)
		}
	}
}
