package server

import (
	"crypto/x509"
	"net"
	"slices"
	"sync"

	"sublet.example/sublet/internal/pki"
)

// conns is every socket that the broker has accepted, and who is at the other end. It bounds their number, so that
// the ledger never runs out of files, and closes those whose certificate is revoked.
type conns struct {
	limit int

	mu      sync.Mutex
	open    map[*conn]string // The serial of the peer's certificate, once it is known.
	revoked []string         // Sorted.
	closed  bool
}

// conn leaves its set when it is closed.
type conn struct {
	net.Conn
	set *conns
}

func (c *conn) Close() error {
	c.set.mu.Lock()
	delete(c.set.open, c)
	c.set.mu.Unlock()
	return c.Conn.Close()
}

// add takes over raw. If there is no room it closes raw, and returns nil.
func (s *conns) add(raw net.Conn) *conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || len(s.open) >= s.limit {
		_ = raw.Close()
		return nil
	}
	c := &conn{raw, s}
	s.open[c] = ""
	return c
}

// identify notes whose c is. It reports false if c is closed, or its certificate was revoked during the handshake.
func (s *conns) identify(c *conn, cert *x509.Certificate) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, open := s.open[c]; !open || s.revokedLocked(pki.Serial(cert)) {
		return false
	}
	s.open[c] = pki.Serial(cert)
	return true
}

func (s *conns) isRevoked(cert *x509.Certificate) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.revoked) > 0 && s.revokedLocked(pki.Serial(cert))
}

func (s *conns) revokedLocked(serial string) bool {
	_, found := slices.BinarySearch(s.revoked, serial)
	return found
}

// revoke replaces the set of revoked serials, which must be sorted.
func (s *conns) revoke(serials []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.revoked = serials
	s.closeLocked(s.revokedLocked)
}

// close closes every socket, and each that is added later.
func (s *conns) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.closeLocked(func(string) bool { return true })
}

func (s *conns) closeLocked(match func(serial string) bool) {
	for c, serial := range s.open {
		if match(serial) {
			delete(s.open, c)
			_ = c.Conn.Close()
		}
	}
}
