package pki

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"sublet.example/sublet/internal/base/durable"

	"sublet.example/sublet/internal/pki/registry"
)

const (
	caLifetime = 10 * 365 * 24 * time.Hour
	// DefaultLifetime is how long a certificate lasts if its request doesn't say.
	DefaultLifetime = 90 * 24 * time.Hour
	// Backdate lets a machine whose clock is behind accept a new certificate.
	Backdate = 24 * time.Hour
)

// MetricsHost is a name in the certificate of every program that serves metrics, for Prometheus to check. A node has
// no other: it chooses its own name, and could pose as a broker's host to curl or a browser.
const MetricsHost = "metrics.sublet.invalid"

// CA issues a cluster's certificates. It is safe for concurrent use.
type CA struct {
	cert *x509.Certificate
	key  crypto.Signer
}

// Request asks for a certificate.
type Request struct {
	Identity
	// Hosts are a broker's or a scheduler's DNS names and IP addresses, for curl and browsers. Sublet's own parts
	// check only the role.
	Hosts    []string
	Lifetime time.Duration // Zero means DefaultLifetime.

	// An authority sets these as it signs. If they are zero, the serial number is random and the enrolment is now.
	SerialPrefix SerialPrefix `json:"-"`
	Origin       Origin       `json:"-"`
}

// NewCA makes a CA with a fresh key, in memory.
func NewCA() (*CA, error) {
	key, keyPEM, err := NewKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Sublet CA " + rand.Text()[:8]},
		NotBefore: time.Now().Add(-Backdate), NotAfter: time.Now().Add(caLifetime),
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make the CA: %w", err)
	}
	return ParseCA(encodeCert(der), keyPEM)
}

// ParseCA takes a CA's certificate and key, in PEM. Only the first certificate counts: were the chain above it
// trusted too, so would be every other CA that hangs from it.
func ParseCA(certPEM, keyPEM []byte) (*CA, error) {
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, err
	}
	key, signs := pair.PrivateKey.(crypto.Signer)
	switch cert := pair.Leaf; {
	case !signs || !cert.IsCA || cert.KeyUsage != 0 && cert.KeyUsage&x509.KeyUsageCertSign == 0:
		return nil, fmt.Errorf("%q is not a certificate authority", cert.Subject)
	default:
		return &CA{cert: cert, key: key}, nil
	}
}

// caKeyFile is beside ca.crt in the folder of a test fleet's CA. A cluster's CA is kept by package authority.
const caKeyFile = "ca.key"

// Save writes ca.crt and ca.key into a folder, which it makes if need be.
func (ca *CA) Save(dir string) error {
	key, err := ca.KeyPEM()
	if err := cmp.Or(err, Bundle{CA: ca.PEM()}.Write(dir)); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, caKeyFile), key, secretMode)
}

// LoadCA undoes Save.
func LoadCA(dir string) (*CA, error) {
	cert, certErr := os.ReadFile(filepath.Join(dir, CAFile))
	key, keyErr := os.ReadFile(filepath.Join(dir, caKeyFile))
	if err := cmp.Or(certErr, keyErr); err != nil {
		return nil, err
	}
	return ParseCA(cert, key)
}

// Try checks that what the CA signs is accepted, which its dates or its constraints could prevent.
func (ca *CA) Try() error {
	bundle, err := ca.Issue(Request{Identity: Identity{Role: Broker, Name: "trial"}})
	if err != nil {
		return err
	}
	c, err := bundle.Credentials()
	if err != nil {
		return err
	}
	chain := []*x509.Certificate{c.Certificate()}
	return cmp.Or(c.verify(chain, x509.ExtKeyUsageServerAuth, nil), c.verify(chain, x509.ExtKeyUsageClientAuth, nil))
}

// Certificate returns the CA's own.
func (ca *CA) Certificate() *x509.Certificate { return ca.cert }

// PEM returns the content of ca.crt.
func (ca *CA) PEM() []byte { return encodeCert(ca.cert.Raw) }

// KeyPEM returns the CA's secret key.
func (ca *CA) KeyPEM() ([]byte, error) { return encodeKey(ca.key) }

// Issue makes a key, and a certificate for it.
func (ca *CA) Issue(r Request) (Bundle, error) {
	key, keyPEM, err := NewKey()
	if err != nil {
		return Bundle{}, err
	}
	certPEM, err := ca.Sign(r, key.Public())
	return Bundle{CA: ca.PEM(), Cert: certPEM, Key: keyPEM}, err
}

// Sign returns a PEM certificate for a key that stays with its holder.
func (ca *CA) Sign(r Request, key crypto.PublicKey) ([]byte, error) {
	if err := r.Check(); err != nil {
		return nil, err
	}
	if r.Lifetime == 0 {
		r.Lifetime = DefaultLifetime
	}
	if r.Lifetime = min(r.Lifetime, time.Until(ca.cert.NotAfter)); r.Lifetime <= 0 {
		return nil, fmt.Errorf("the CA %q has expired", ca.cert.Subject)
	}
	r.Origin.Enrolled = cmp.Or(r.Origin.Enrolled, registry.TimeOf(time.Now()))
	template := &x509.Certificate{
		Subject: r.subject(), SerialNumber: r.SerialPrefix.newSerial(),
		NotBefore: time.Now().Add(-Backdate), NotAfter: time.Now().Add(r.Lifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if r.Role.Serves() || r.Role == Node {
		template.ExtKeyUsage, template.DNSNames = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth), []string{MetricsHost}
	}
	if r.Role.Serves() {
		for _, host := range r.Hosts {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, ca.cert, key, ca.key)
	if err != nil {
		return nil, fmt.Errorf("sign for %v: %w", r.Identity, err)
	}
	return encodeCert(der), nil
}

func (r Request) subject() pkix.Name {
	return pkix.Name{CommonName: r.Name, OrganizationalUnit: []string{string(r.Role)}, Organization: r.Pools, ExtraNames: r.Origin.attributes()}
}

// NewKey makes a private key, and its PEM form. It is ECDSA P-256, because browsers refuse Ed25519.
func NewKey() (crypto.Signer, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, fmt.Errorf("make a key: %w", err)
	}
	keyPEM, err := encodeKey(key)
	return key, keyPEM, err
}

func encodeKey(key crypto.Signer) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode a key: %w", err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), nil
}

func encodeCert(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// ParseCertificates returns the certificates in a PEM file, of which there must be at least one.
func ParseCertificates(text []byte) ([]*x509.Certificate, error) {
	var certs []*x509.Certificate
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certs = append(certs, cert)
	}
	if len(certs) == 0 {
		return nil, errors.New("it holds no certificate")
	}
	return certs, nil
}
