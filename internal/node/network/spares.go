//go:build linux

package network

import (
	"sync"
	"time"
)

// Making a network namespace and tearing it down is a large part of all that a short container costs its node, and takes the kernel's lock
// on all networks. So a namespace serves again if nothing is left of its last container. That had no right to configure it, and could
// leave only sockets, and what the kernel learns from packets.

const (
	mostSpares = 64
	spareFor   = 10 * time.Second
)

// spares are the namespaces whose containers have exited. The zero value is ready for use.
type spares struct {
	mu     sync.Mutex
	kept   []*namespace // Oldest first: the kernel frees some sockets a moment after they are closed.
	keptAt time.Time
}

// take returns nil if none is untouched. The others that it came to are the caller's to close.
func (s *spares) take() (fit *namespace, unfit []*namespace) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.kept) > 0 {
		ns := s.kept[0]
		if s.kept = s.kept[1:]; ns.untouched() {
			return ns, unfit
		}
		unfit = append(unfit, ns)
	}
	return nil, unfit
}

func (s *spares) push(ns *namespace) (kept bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.kept) == mostSpares {
		return false
	}
	s.kept, s.keptAt = append(s.kept, ns), time.Now()
	return true
}

// takeAll returns none if a container has exited within so long.
func (s *spares) takeAll(idleFor time.Duration) (all []*namespace) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.keptAt) >= idleFor {
		all, s.kept = s.kept, nil
	}
	return all
}
