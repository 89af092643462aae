// Package pki is who may speak in a cluster: a certificate authority, certificates that carry a role, and mutual TLS.
//
// A certificate's subject is its whole identity: CN is the name, OU the role, and each O a pool. So any CA can issue
// them. An identity lives in a folder with ca.crt, tls.crt and tls.key, which curl and Kubernetes secrets can use.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// Role is what the holder of a certificate may do.
type Role string

// The roles.
const (
	Node      Role = "node"      // Speaks for the one node that it names, in its pools.
	Broker    Role = "broker"    // A broker or a member of the ledger.
	Scheduler Role = "scheduler" // Places work in its pools, and may serve its own API.
	Submitter Role = "submitter" // Submits tasks to a scheduler, and sees only its own. Its name is their owner.
	Operator  Role = "operator"  // Changes policy and membership.
	Viewer    Role = "viewer"    // Changes nothing.
	Authority Role = "authority" // Serves enrolment and renewal, and keeps the ledger's registry of holders.
)

// Roles returns every role.
func Roles() []Role { return []Role{Node, Broker, Scheduler, Submitter, Operator, Viewer, Authority} }

// Serves reports whether this role serves an API.
func (r Role) Serves() bool { return r == Broker || r == Scheduler || r == Authority }

// AnyPool among a scheduler's or a node's pools stands for all of them.
const AnyPool = "*"

// Identity is what a certificate says of its holder.
type Identity struct {
	Role  Role
	Name  string
	Pools []string // Those that a scheduler may use, or that a node may join. A node with none may join "default".
}

// HasPool reports whether id is a scheduler of the pool.
func (id Identity) HasPool(pool string) bool {
	return id.Role == Scheduler && (slices.Contains(id.Pools, pool) || slices.Contains(id.Pools, AnyPool))
}

func (id Identity) String() string { return fmt.Sprintf("%s %q", id.Role, id.Name) }

// Check returns what is wrong with id.
func (id Identity) Check() error {
	switch {
	case !slices.Contains(Roles(), id.Role):
		return fmt.Errorf("role %q is not one of %v", id.Role, Roles())
	case id.Name == "":
		return errors.New("the name is empty")
	case id.Role == Scheduler && len(id.Pools) == 0:
		return errors.New("a scheduler needs at least one pool")
	case id.Role != Scheduler && id.Role != Node && len(id.Pools) > 0:
		return fmt.Errorf("a %s has no pools", id.Role)
	default:
		return nil
	}
}

// IdentityOf reads a certificate's subject. It verifies nothing.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	subject := cert.Subject
	if len(subject.OrganizationalUnit) != 1 {
		return Identity{}, fmt.Errorf("certificate %q must have exactly one OU, its role", subject)
	}
	id := Identity{Role: Role(subject.OrganizationalUnit[0]), Name: subject.CommonName}
	if id.Role == Scheduler || id.Role == Node {
		id.Pools = subject.Organization
	}
	if err := id.Check(); err != nil {
		return Identity{}, fmt.Errorf("certificate %q: %w", subject, err)
	}
	return id, nil
}

// Serial returns a certificate's serial number, in the form that the list of revoked ones holds.
func Serial(cert *x509.Certificate) string { return cert.SerialNumber.Text(16) }

// Peer returns who is at the other end of a connection that a config from [Credentials] has verified.
func Peer(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}, errNoCertificate
	}
	return IdentityOf(state.PeerCertificates[0])
}

var errNoCertificate = errors.New("the peer showed no certificate")
