package pki

import (
	"crypto/rand"
	"crypto/x509"
	"testing"
)

func TestANewCAUnderTheOldSubjectClosesTheOldOnesConnections(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	old, err := NewCA()
	check(err)
	key, keyPEM, err := NewKey()
	check(err)
	template := *old.Certificate()
	template.PublicKey, template.SubjectKeyId = nil, nil
	der, err := x509.CreateCertificate(rand.Reader, &template, &template, key.Public(), key)
	check(err)
	namesake, err := ParseCA(encodeCert(der), keyPEM)
	check(err)
	issue := func(ca *CA) Bundle {
		b, err := ca.Issue(Request{Identity: Identity{Role: Broker, Name: "b"}})
		check(err)
		return b
	}
	server, err := issue(old).Credentials()
	check(err)
	closed := false
	stop, err := server.Watch([]*x509.Certificate{server.Certificate()}, func() { closed = true })
	check(err)
	defer stop()
	if check(server.Replace(issue(old))); closed {
		t.Fatal("a renewal closed it")
	}
	if check(server.Replace(issue(namesake))); !closed {
		t.Error("it stays open")
	}
}
