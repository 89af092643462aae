package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// reloadEvery is the least time between two looks at the folder, which happen on a handshake.
const reloadEvery = time.Second

// Credentials are one identity and the CAs that it trusts. They are safe for concurrent use.
type Credentials struct {
	dir   string       // Empty if they live in memory.
	skew  atomic.Int64 // A time.Duration.
	peers peers
	// Uninformed is set by a holder that has no disk to keep the revoked certificates on, until it has heard them.
	Uninformed atomic.Bool

	mu     sync.Mutex
	looked time.Time // When the folder was last read.
	now    *loaded
}

// loaded is a parsed Bundle. It never changes.
type loaded struct {
	bundle   Bundle
	pair     tls.Certificate
	roots    *x509.CertPool
	issuers  []*x509.Certificate // The roots.
	identity Identity
	tickets  *tls.Config // Holds the key of a server's session tickets.
	sessions tls.ClientSessionCache
}

// Load reads an identity's folder. New connections follow later changes to its files; if those don't make a valid
// identity, as in the middle of a rotation, the last good one stays in force.
func Load(dir string) (*Credentials, error) {
	bundle, err := ReadBundle(dir)
	if err != nil {
		return nil, err
	}
	c, err := bundle.Credentials()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	c.dir, c.looked = dir, time.Now()
	return c, nil
}

// Credentials returns b, ready for use, without any folder.
func (b Bundle) Credentials() (*Credentials, error) {
	now, err := b.parse()
	if err != nil {
		return nil, err
	}
	c := &Credentials{now: now}
	c.SetRevoked(fromFolder, now.bundle.revoked())
	return c, nil
}

func (b Bundle) parse() (*loaded, error) {
	pair, err := tls.X509KeyPair(b.Cert, b.Key)
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", CertFile, KeyFile, err)
	}
	roots, err := ParseCertificates(b.CA)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", CAFile, err)
	}
	l := &loaded{bundle: b, pair: pair, roots: x509.NewCertPool(), issuers: roots}
	for _, root := range roots {
		l.roots.AddCert(root)
	}
	if l.identity, err = IdentityOf(pair.Leaf); err != nil {
		return nil, err
	}
	l.prepareToResume()
	return l, nil
}

func (c *Credentials) current() *loaded {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dir != "" && time.Since(c.looked) >= reloadEvery {
		c.looked = time.Now()
		if err := c.reloadLocked(); err != nil {
			slog.Warn("keeping the old certificates", "folder", c.dir, "error", err)
		}
	}
	return c.now
}

func (c *Credentials) reloadLocked() error {
	bundle, err := ReadBundle(c.dir)
	if err != nil || bundle.equal(c.now.bundle) {
		return err
	}
	return c.replaceLocked(bundle)
}

// Replace puts b in force, for credentials that live in memory.
func (c *Credentials) Replace(b Bundle) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.replaceLocked(b)
}

func (c *Credentials) replaceLocked(bundle Bundle) error {
	next, err := bundle.parse()
	if err != nil {
		return err
	}
	var retired []string // Subjects, by which connections know their CA. Those of a new CA with the same one are dialled again.
	for _, old := range c.now.issuers {
		if !slices.ContainsFunc(next.issuers, func(root *x509.Certificate) bool {
			return bytes.Equal(root.RawSubject, old.RawSubject) && bytes.Equal(root.RawSubjectPublicKeyInfo, old.RawSubjectPublicKeyInfo)
		}) {
			retired = append(retired, string(old.RawSubject))
		}
	}
	c.now = next
	c.SetRevoked(fromFolder, bundle.revoked())
	c.peers.drop(func(p *peer) bool { return slices.Contains(retired, p.issuer.Value()) })
	return nil
}

// Reload reads the folder now, in place of at the next handshake.
func (c *Credentials) Reload() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.looked = time.Now()
	return c.reloadLocked()
}

// Folder returns where the credentials live, or "" if they live in memory.
func (c *Credentials) Folder() string { return c.dir }

// Identity returns who these credentials speak for.
func (c *Credentials) Identity() Identity { return c.current().identity }

// Certificate returns the certificate in force.
func (c *Credentials) Certificate() *x509.Certificate { return c.current().pair.Leaf }

// SkewClock makes later handshakes judge certificates as if the wall clock were off by so much. It is for fault tests.
func (c *Credentials) SkewClock(by time.Duration) { c.skew.Store(int64(by)) }

func (c *Credentials) wall() time.Time { return time.Now().Add(time.Duration(c.skew.Load())) }

// ServerTLS returns a config that admits clients of the given roles, or of every role if none is given.
// The caller sets NextProtos.
func (c *Credentials) ServerTLS(roles ...Role) *tls.Config {
	config := baseConfig()
	config.ClientAuth = tls.RequireAnyClientCert // VerifyConnection checks it, against CAs that may change.
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.current().pair, nil }
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return c.verify(state.PeerCertificates, x509.ExtKeyUsageClientAuth, roles)
	}
	return config
}

// OpenServerTLS is ServerTLS for a server that also admits clients with no certificate.
func (c *Credentials) OpenServerTLS() *tls.Config {
	config := c.ServerTLS()
	verify := config.VerifyConnection
	config.ClientAuth = tls.RequestClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		return verify(state)
	}
	return config
}

// ErrNotPinned means that a server is not the authority that a client was told to expect.
var ErrNotPinned = errors.New("the server is not the authority that made this token, or its CA has been replaced since")

// PinnedTLS returns a config for a client that has no identity yet. It accepts only an [Authority] that shows,
// after its own certificate, a CA which signed it and for which pinned is true.
func PinnedTLS(pinned func(ca *x509.Certificate) bool) *tls.Config {
	config := baseConfig()
	config.InsecureSkipVerify = true // VerifyConnection checks the chain.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		c := &Credentials{now: &loaded{roots: x509.NewCertPool()}}
		for _, cert := range state.PeerCertificates[1:] {
			if pinned(cert) {
				c.now.roots.AddCert(cert)
			}
		}
		if err := c.verify(state.PeerCertificates, x509.ExtKeyUsageServerAuth, []Role{Authority}); err != nil {
			return fmt.Errorf("%w: %w", ErrNotPinned, err)
		}
		return nil
	}
	return config
}

// ClientTLS returns a config that accepts any broker of the cluster, under any host name: the role is what is
// trusted, and every broker is trusted alike. The caller sets NextProtos.
func (c *Credentials) ClientTLS() *tls.Config { return c.ClientTLSFor(Broker) }

// ClientTLSFor is ClientTLS for a server of another role.
func (c *Credentials) ClientTLSFor(server Role) *tls.Config {
	config := baseConfig()
	config.InsecureSkipVerify = true // VerifyConnection checks the chain, and the role in place of the host name.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.current().pair, nil }
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return c.verify(state.PeerCertificates, x509.ExtKeyUsageServerAuth, []Role{server})
	}
	return config
}

// baseConfig keeps handshakes cheap, since thousands of agents redial at once when a broker dies.
// Only their links use session tickets.
func baseConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519, tls.CurveP256},
		SessionTicketsDisabled: true,
	}
}

func (c *Credentials) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage, roles []Role) error {
	return c.verifyBy(c.current(), chain, usage, roles)
}

func (c *Credentials) verifyBy(by *loaded, chain []*x509.Certificate, usage x509.ExtKeyUsage, roles []Role) error {
	if len(chain) == 0 {
		return errNoCertificate
	}
	options := x509.VerifyOptions{
		Roots: by.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage},
		CurrentTime: c.wall(),
	}
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return fmt.Errorf("the peer's certificate: %w", err)
	}
	return c.checkHolder(chain[0], roles)
}

func (c *Credentials) checkHolder(cert *x509.Certificate, roles []Role) error {
	peer, err := IdentityOf(cert)
	if err != nil {
		return err
	}
	if len(roles) > 0 && !slices.Contains(roles, peer.Role) {
		return fmt.Errorf("the peer is %v, but its role must be one of %v", peer, roles)
	}
	if c.Revokes(cert) {
		return fmt.Errorf("the certificate of %v is revoked", peer)
	}
	return nil
}
