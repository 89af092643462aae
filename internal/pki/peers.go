package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
	"unique"
)

// maxConnsEach bounds the connections of one certificate, so that its holder can't take all of a server's sockets.
const maxConnsEach = 256

// Source is a way in which revocations arrive. A certificate is revoked if any source says so.
type Source int

// The sources. A broker that is also a member hears from the ledger twice, at different times.
const (
	FromBroker Source = iota
	FromMember
	FromDisk  // What a member had applied before it restarted.
	FromPeers // What other brokers tell one that is cut off from the ledger, or the second list of a [KeptList].
	fromFolder
	sources
)

// peers is who is at the other end of each open connection. A handshake proves a certificate good only for that
// moment, so a connection is dropped when its certificate is revoked, expires, or loses its CA.
type peers struct {
	mu      sync.Mutex
	revoked [sources][]string // Sorted.
	open    map[*peer]struct{}
	counts  map[string]int // Of open, by serial.
}

type peer struct {
	Revocable
	serial string
	issuer unique.Handle[string]
	drop   func()
}

// Revokes reports whether any source has revoked a certificate.
func (c *Credentials) Revokes(cert *x509.Certificate) bool {
	r := RevocableOf(cert)
	c.peers.mu.Lock()
	defer c.peers.mu.Unlock()
	return c.peers.revokedLocked(r)
}

func (p *peers) revokedLocked(r Revocable) bool {
	return slices.ContainsFunc(p.revoked[:], func(list []string) bool { return len(list) > 0 && r.In(list) })
}

// drop calls match under the lock.
func (p *peers) drop(match func(*peer) bool) {
	var doomed []*peer
	p.mu.Lock()
	for each := range p.open {
		if match(each) {
			doomed = append(doomed, each)
		}
	}
	p.mu.Unlock()
	for _, each := range doomed {
		each.drop()
	}
}

func (p *peers) add(one *peer) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.revokedLocked(one.Revocable):
		return errors.New("is revoked")
	case p.counts[one.serial] == maxConnsEach:
		return fmt.Errorf("has %d connections already", maxConnsEach)
	case p.open == nil:
		p.open, p.counts = map[*peer]struct{}{}, map[string]int{}
	}
	p.open[one] = struct{}{}
	p.counts[one.serial]++
	return nil
}

func (p *peers) remove(one *peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, open := p.open[one]; !open {
		return
	}
	delete(p.open, one)
	if p.counts[one.serial]--; p.counts[one.serial] == 0 {
		delete(p.counts, one.serial)
	}
}

// SetRevoked replaces one source's sorted list. Handshakes refuse what it names, and watched connections are dropped.
func (c *Credentials) SetRevoked(from Source, serials []string) {
	c.peers.mu.Lock()
	c.peers.revoked[from] = serials
	c.peers.mu.Unlock()
	c.peers.drop(func(p *peer) bool { return c.peers.revokedLocked(p.Revocable) })
}

// Watch calls drop, which must not block, when a verified chain stops being good. Call stop when the connection ends.
func (c *Credentials) Watch(chain []*x509.Certificate, drop func()) (stop func(), err error) {
	one := &peer{Revocable: RevocableOf(chain[0]), serial: Serial(chain[0]), issuer: unique.Make(string(chain[len(chain)-1].RawIssuer)), drop: drop}
	if err := c.peers.add(one); err != nil {
		return nil, fmt.Errorf("the certificate of %q %w", chain[0].Subject.CommonName, err)
	}
	expiry := time.AfterFunc(chain[0].NotAfter.Sub(c.wall()), drop) // A later jump of the wall clock drops nothing.
	return func() {
		expiry.Stop()
		c.peers.remove(one)
	}, nil
}

// DialFunc opens a connection.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dial connects to a broker or a member, speaking one protocol, and watches its certificate. dial may be nil.
func (c *Credentials) Dial(ctx context.Context, dial DialFunc, address, protocol string) (*tls.Conn, error) {
	return c.DialRole(ctx, dial, Broker, address, protocol)
}

// DialRole is Dial for a server of another role.
func (c *Credentials) DialRole(ctx context.Context, dial DialFunc, server Role, address, protocol string) (*tls.Conn, error) {
	config := c.ClientTLSFor(server)
	config.NextProtos = []string{protocol}
	return c.DialWith(ctx, dial, address, config)
}

// DialWith is Dial with one of c's client configs.
func (c *Credentials) DialWith(ctx context.Context, dial DialFunc, address string, config *tls.Config) (*tls.Conn, error) {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	raw, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	watched := &watchedConn{Conn: raw}
	conn := tls.Client(watched, config)
	if err = conn.HandshakeContext(ctx); err == nil {
		watched.stop, err = c.Watch(conn.ConnectionState().PeerCertificates, func() { _ = raw.Close() })
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}

// DialHTTP2 returns Dial as a Transport's DialTLSContext, which is given no deadline and so needs a timeout.
func (c *Credentials) DialHTTP2(dial DialFunc, timeout time.Duration) DialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		conn, err := c.Dial(ctx, dial, address, "h2")
		if err != nil {
			return nil, err
		}
		return conn, nil
	}
}

type watchedConn struct {
	net.Conn
	stop func() // Nil during the handshake.
}

func (c *watchedConn) Close() error {
	if c.stop != nil {
		c.stop()
	}
	return c.Conn.Close()
}
