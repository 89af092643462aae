package server

import "sync"

type closer interface{ Close() }

// spares are the connections that other brokers' agents keep open here, so that a failover costs them no handshake.
// They use only room that links do not need: one for each node, and together two thirds of what the links leave.
// The last third is for agents that have to dial.
type spares struct {
	maxLinks int

	mu     sync.Mutex
	links  int
	byNode map[string]closer
}

func newSpares(maxLinks int) *spares { return &spares{maxLinks: maxLinks, byNode: map[string]closer{}} }

func (s *spares) roomLocked() int { return max(0, s.maxLinks-s.links)*2/3 - len(s.byNode) }

// add closes the node's older spare, and reports whether there is room for this one.
func (s *spares) add(node string, conn closer) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropLocked(node)
	if s.roomLocked() <= 0 {
		return false
	}
	s.byNode[node] = conn
	return true
}

// remove forgets a spare that has spoken or ended.
func (s *spares) remove(node string, conn closer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byNode[node] == conn {
		delete(s.byNode, node)
	}
}

// countLink notes a link that has begun or ended, and closes the spares that no longer fit.
func (s *spares) countLink(change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links += change
	for node := range s.byNode {
		if s.roomLocked() >= 0 {
			return
		}
		s.dropLocked(node)
	}
}

func (s *spares) dropLocked(node string) {
	if old := s.byNode[node]; old != nil {
		old.Close()
		delete(s.byNode, node)
	}
}
