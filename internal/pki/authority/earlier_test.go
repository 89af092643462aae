package authority

import (
	"crypto/x509"
	"errors"
	"testing"

	"sublet.example/sublet/internal/pki"
)

// issueEarly records a name and its certificates as release 0.2.0 did: with a random serial number, and no enrolment.
func issueEarly(s *Store, r pki.Request, places int) (certs []*x509.Certificate) {
	check(s.update(func(t *tx) error {
		h := holder{Request: r}
		for range places {
			cert := leaf(must(t.head.signer()).Issue(r))
			certs = append(certs, cert)
			h.Certificates = append(h.Certificates, certificate{Serial: pki.Serial(cert), Key: digestKey(cert.PublicKey), Issued: t.now, Expires: cert.NotAfter})
		}
		return t.put(holdersBucket, keyOf(r.Identity), h)
	}))
	return certs
}

func TestARotationWaitsForEveryHolderOfANameFromAnEarlierRelease(t *testing.T) {
	s := newStore(t)
	held := issueEarly(s, named(pki.Operator, "admin"), 2)
	must(s.Rotate(nil, false))
	for _, cert := range held {
		if err := second(s.Rotate(nil, false)); !errors.As(err, new(BehindError)) {
			t.Fatalf("with a holder behind, the next step gives %v", err)
		}
		must(s.renew(leaf(s.renew(cert, someKey(), false)), someKey(), false))
	}
	must(s.Rotate(nil, false))
}

func TestARevocationEndsWhatAnEarlierReleaseRenewedAfterTheBackup(t *testing.T) {
	for _, served := range []bool{true, false} {
		s, fired := newStore(t), named(pki.Viewer, "fired")
		lost, other := issueEarly(s, fired, 1)[0], issueEarly(s, named(pki.Viewer, "other"), 1)[0]
		issueEarly(s, fired, 1) // The file now knows only this one.
		if served {
			check(s.noteServed())
		}
		must(s.Revoke(fired.Identity))
		next := leaf(s.Issue(fired))
		server := must(NewServer(Options{Store: s})).Credentials
		server.SetRevoked(pki.FromBroker, listOf(s, nil))
		if !server.Revokes(lost) || server.Revokes(other) || server.Revokes(next) {
			t.Errorf("served first %t: its own is revoked: %t; another's: %t; its next: %t", served, server.Revokes(lost), server.Revokes(other), server.Revokes(next))
		}
	}
}

func TestAFileOfAnEarlierReleaseMayLackANodesName(t *testing.T) {
	for places, want := range []doubt{nameIsFree, nameMayBeTaken} {
		s := newStore(t)
		issueEarly(s, named(pki.Broker, "b"), places)
		check(s.noteServed())
		must(s.level(nil))
		token := must(s.Invite(anyNode, MinLifetime, "ca:1"))
		if got := must(s.doubt(token.Secret, named(pki.Node, "n").Identity, "key")); got != want {
			t.Errorf("with %d of its certificates, the doubt is %d", places, got)
		}
	}
}
