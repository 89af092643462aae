package pki

import (
	"crypto/tls"
	"crypto/x509"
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
	dir     string // Empty if they live in memory.
	revoked atomic.Pointer[func(*x509.Certificate) bool]
	skew    atomic.Int64 // A time.Duration.

	mu     sync.Mutex
	looked time.Time // When the folder was last read.
	now    *loaded
}

// loaded is a parsed Bundle. It never changes.
type loaded struct {
	bundle   Bundle
	pair     tls.Certificate
	roots    *x509.CertPool
	identity Identity
}

// Load reads an identity's folder. New connections follow later changes to its files; if those don't make a valid
// identity, as in the middle of a rotation, the last good one stays in force.
func Load(dir string) (*Credentials, error) {
	bundle, err := readBundle(dir)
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
	return &Credentials{now: now}, nil
}

func (b Bundle) parse() (*loaded, error) {
	pair, err := tls.X509KeyPair(b.Cert, b.Key)
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", CertFile, KeyFile, err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(b.CA) {
		return nil, fmt.Errorf("%s holds no certificate", CAFile)
	}
	identity, err := IdentityOf(pair.Leaf)
	if err != nil {
		return nil, err
	}
	return &loaded{b, pair, roots, identity}, nil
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
	bundle, err := readBundle(c.dir)
	if err != nil || bundle.equal(c.now.bundle) {
		return err
	}
	next, err := bundle.parse()
	if err != nil {
		return err
	}
	c.now = next
	return nil
}

// Identity returns who these credentials speak for.
func (c *Credentials) Identity() Identity { return c.current().identity }

// Certificate returns the certificate in force.
func (c *Credentials) Certificate() *x509.Certificate { return c.current().pair.Leaf }

// SetRevoked makes every later handshake refuse a peer for which revoked is true. It must be quick.
func (c *Credentials) SetRevoked(revoked func(*x509.Certificate) bool) { c.revoked.Store(&revoked) }

// SkewClock makes later handshakes judge certificates as if the wall clock were off by so much. It is for fault tests.
func (c *Credentials) SkewClock(by time.Duration) { c.skew.Store(int64(by)) }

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

// baseConfig keeps handshakes cheap, since thousands of agents redial at once when a broker dies. They go to another
// broker, so a session ticket would cost every handshake and speed up none.
func baseConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519, tls.CurveP256},
		SessionTicketsDisabled: true,
	}
}

func (c *Credentials) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage, roles []Role) error {
	if len(chain) == 0 {
		return errNoCertificate
	}
	options := x509.VerifyOptions{
		Roots: c.current().roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage},
		CurrentTime: time.Now().Add(time.Duration(c.skew.Load())),
	}
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return fmt.Errorf("the peer's certificate: %w", err)
	}
	peer, err := IdentityOf(chain[0])
	if err != nil {
		return err
	}
	if len(roles) > 0 && !slices.Contains(roles, peer.Role) {
		return fmt.Errorf("the peer is %v, but its role must be one of %v", peer, roles)
	}
	if revoked := c.revoked.Load(); revoked != nil && (*revoked)(chain[0]) {
		return fmt.Errorf("the certificate of %v is revoked", peer)
	}
	return nil
}
