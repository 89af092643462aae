package server

import (
	"sync"
	"time"

	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
)

type spareConn interface {
	Send(m wire.Message)
	Close()
}

type spare struct {
	spareConn
	of      ledger.BrokerID // Which holds the node's link.
	revoked string          // The version of the list that its agent has.
}

// spares are the connections that other brokers' agents keep open here, so that a failover costs them no handshake.
// They use only room that links do not need: one for each node, and together two thirds of what the links leave.
// The last third is for agents that have to dial.
type spares struct {
	maxLinks int

	mu     sync.Mutex
	links  int
	byNode map[string]spare
}

func newSpares(maxLinks int) *spares { return &spares{maxLinks: maxLinks, byNode: map[string]spare{}} }

func (s *spares) roomLocked() int { return max(0, s.maxLinks-s.links)*2/3 - len(s.byNode) }

// add closes the node's older spare, and reports whether there is room for this one.
func (s *spares) add(node string, conn spare) bool {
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
func (s *spares) remove(node string, conn spareConn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byNode[node].spareConn == conn {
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
	if old, ok := s.byNode[node]; ok {
		old.Close()
		delete(s.byNode, node)
	}
}

func (s *spares) tell(t *telling) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for node, each := range s.byNode {
		if has := t.to(each, each.revoked); has != each.revoked {
			each.revoked = has
			s.byNode[node] = each
		}
	}
}

// warn returns how many spares it told.
func (s *spares) warn(of ledger.BrokerID, w link.Warning) (told int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, each := range s.byNode {
		if each.of == of {
			each.Send(wire.Message{Warning: &w})
			told++
		}
	}
	return told
}

// arrivingFor is how long the agents that were warned may take to link. A collection meanwhile would hold them all up.
const arrivingFor = 3 * time.Second

// warnSpares is called under the core's lock, which thousands of sends must not hold.
func (s *server) warnSpares(of ledger.BrokerID, w link.Warning) {
	go func() {
		if told := s.spares.warn(of, w); told > 0 {
			if w.Last {
				time.AfterFunc(arrivingFor, gctune.PutOff())
			}
			s.log.Info("another broker is silent, so its agents were warned", "broker_id", of, "agents", told, "last", w.Last)
		}
	}()
}
