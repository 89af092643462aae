// Package pkitest makes throw-away certificates for tests.
package pkitest

import (
	"testing"

	"sublet.example/sublet/internal/pki"
)

// CA is a certificate authority that fails its test on any error.
type CA struct {
	*pki.CA
	tb testing.TB
}

// New makes a CA.
func New(tb testing.TB) CA {
	tb.Helper()
	ca, err := pki.NewCA()
	if err != nil {
		tb.Fatal(err)
	}
	return CA{ca, tb}
}

// Bundle issues an identity. A broker's is good for loopback.
func (ca CA) Bundle(role pki.Role, name string, pools ...string) pki.Bundle {
	ca.tb.Helper()
	identity := pki.Identity{Role: role, Name: name, Pools: pools}
	bundle, err := ca.Issue(pki.Request{Identity: identity, Hosts: []string{"localhost", "127.0.0.1"}})
	if err != nil {
		ca.tb.Fatal(err)
	}
	return bundle
}

// Credentials issues an identity, in memory.
func (ca CA) Credentials(role pki.Role, name string, pools ...string) *pki.Credentials {
	ca.tb.Helper()
	credentials, err := ca.Bundle(role, name, pools...).Credentials()
	if err != nil {
		ca.tb.Fatal(err)
	}
	return credentials
}

// Folder issues an identity into a temporary folder, and returns its path.
func (ca CA) Folder(role pki.Role, name string, pools ...string) string {
	ca.tb.Helper()
	dir := ca.tb.TempDir()
	if err := ca.Bundle(role, name, pools...).Write(dir); err != nil {
		ca.tb.Fatal(err)
	}
	return dir
}
