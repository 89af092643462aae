package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"
)

const (
	caLifetime = 10 * 365 * 24 * time.Hour
	// DefaultLifetime is how long a certificate lasts if its request doesn't say.
	DefaultLifetime = 365 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour
)

// CA issues a cluster's certificates. It is safe for concurrent use.
type CA struct {
	cert    *x509.Certificate
	certPEM []byte
	key     crypto.Signer
}

// Request asks for a certificate.
type Request struct {
	Identity
	// Hosts are a broker's or a scheduler's DNS names and IP addresses, for curl and browsers. Sublet's own parts
	// check only the role.
	Hosts    []string
	Lifetime time.Duration // Zero means DefaultLifetime.
}

// NewCA makes a CA with a fresh key, in memory.
func NewCA() (*CA, error) {
	key, keyPEM, err := NewKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Sublet CA " + rand.Text()[:8]},
		NotBefore: time.Now().Add(-backdate), NotAfter: time.Now().Add(caLifetime),
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make the CA: %w", err)
	}
	return parseCA(encodeCert(der), keyPEM)
}

// LoadCA reads ca.crt and ca.key from a folder.
func LoadCA(dir string) (*CA, error) {
	certPEM, err := os.ReadFile(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	keyPEM, err := os.ReadFile(filepath.Join(dir, CAKeyFile))
	if err != nil {
		return nil, err
	}
	return parseCA(certPEM, keyPEM)
}

func parseCA(certPEM, keyPEM []byte) (*CA, error) {
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", CAFile, CAKeyFile, err)
	}
	key, signs := pair.PrivateKey.(crypto.Signer)
	if !signs || !pair.Leaf.IsCA {
		return nil, fmt.Errorf("%s is not a certificate authority", CAFile)
	}
	return &CA{cert: pair.Leaf, certPEM: certPEM, key: key}, nil
}

// Save writes ca.crt and ca.key into a folder, which it makes if need be.
func (ca *CA) Save(dir string) error {
	keyPEM, err := encodeKey(ca.key)
	if err != nil {
		return err
	}
	return writeFiles(dir, file{CAKeyFile, keyPEM, secretMode}, file{CAFile, ca.certPEM, publicMode})
}

// PEM returns the content of ca.crt.
func (ca *CA) PEM() []byte { return ca.certPEM }

// Issue makes a key, and a certificate for it.
func (ca *CA) Issue(r Request) (Bundle, error) {
	key, keyPEM, err := NewKey()
	if err != nil {
		return Bundle{}, err
	}
	certPEM, err := ca.Sign(r, key.Public())
	return Bundle{CA: ca.certPEM, Cert: certPEM, Key: keyPEM}, err
}

// Sign returns a PEM certificate for a key that stays with its holder.
func (ca *CA) Sign(r Request, key crypto.PublicKey) ([]byte, error) {
	if err := r.validate(); err != nil {
		return nil, err
	}
	if r.Lifetime == 0 {
		r.Lifetime = DefaultLifetime
	}
	template := &x509.Certificate{
		Subject:   r.subject(),
		NotBefore: time.Now().Add(-backdate), NotAfter: time.Now().Add(r.Lifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if r.Role == Broker || r.Role == Scheduler {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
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
