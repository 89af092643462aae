package raftlog

import (
	"context"
	"errors"
	"net"
	"sync"

	"sublet.example/sublet/internal/pki"
)

// Moves lets a process reach a member that has moved, until a restart gives it the new address. A member may know itself by
// an address that is not meant for the others, so that is tried only after the one in the settings has failed, and is
// forgotten as soon as that one answers. The zero value is ready, and safe for concurrent use.
type Moves struct {
	mu   sync.Mutex
	from map[string]*move // By the address in the settings.
}

type move struct {
	to           string
	next, proven bool // To is for the next dial; it has answered the last.
}

// Suggest gives another address for one.
func (m *Moves) Suggest(from, to string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.from == nil {
		m.from = map[string]*move{}
	}
	if known := m.from[from]; from == to {
		delete(m.from, from)
	} else if known == nil || known.to != to {
		m.from[from] = &move{to: to}
	}
}

func (m *Moves) of(from string) move {
	m.mu.Lock()
	defer m.mu.Unlock()
	if known := m.from[from]; known != nil {
		return *known
	}
	return move{}
}

// Proven returns the address that has last answered in place of one, or else that one.
func (m *Moves) Proven(from string) string {
	if known := m.of(from); known.proven {
		return known.to
	}
	return from
}

// try calls reach with one of a member's two addresses, and changes to the other if that fails.
func (m *Moves) try(from string, reach func(address string) error) error {
	address := from
	if known := m.of(from); known.next {
		address = known.to
	}
	err := reach(address)
	if !errors.Is(err, context.Canceled) {
		m.dialled(from, address, err == nil)
	}
	return err
}

// Through returns a dial that tries both addresses in turn. It can't tell who answers, so suggest only what is [Moves.Proven] elsewhere.
func (m *Moves) Through(dial pki.DialFunc) pki.DialFunc {
	return func(ctx context.Context, network, from string) (conn net.Conn, err error) {
		err = m.try(from, func(address string) error {
			conn, err = dial(ctx, network, address)
			return err
		})
		return conn, err
	}
}

func (m *Moves) dialled(from, address string, answered bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch known := m.from[from]; {
	case known == nil:
	case address == known.to:
		known.next, known.proven = answered, answered
	case address == from && answered:
		delete(m.from, from)
	default:
		known.next = true
	}
}

// noteStart takes the address that a starting member has for itself.
func (l *Log) noteStart(self Peer, own Standing) {
	for _, p := range l.gate.others(own) {
		if p.Name == self.Name && self.Validate() == nil {
			l.options.Moves.Suggest(l.address(p), self.Address)
		}
	}
}

// moved returns the members that answer at another address than this one's settings or log have.
func (l *Log) moved(seats []Seat) (peers []Peer) {
	for _, s := range seats {
		if to := l.options.Moves.Proven(l.address(s.Peer)); to != l.address(s.Peer) {
			peers = append(peers, Peer{s.Peer.Name, to})
		}
	}
	return peers
}
