package authority

import (
	"crypto"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/internal/pki"
)

func leaf(b pki.Bundle, err error) *x509.Certificate {
	return must(pki.ParseCertificates(must(b, err).Cert))[0]
}

// renew is a renewal beside a ledger that lists nothing new.
func (s *Store) renew(shown *x509.Certificate, key crypto.PublicKey, now bool) (pki.Bundle, error) {
	return s.answerRenewal(shown, key, now, func() bool { return true })
}

func TestARevocationEndsCertificatesThatARestoredAuthorityNeverSaw(t *testing.T) {
	s, fired := newStore(t), named(pki.Operator, "fired")
	first, other := leaf(s.Issue(fired)), leaf(s.Issue(named(pki.Operator, "other")))
	backup := must(os.ReadFile(s.path))
	renewed := leaf(s.renew(first, someKey(), true))
	must(s.Revoke(fired.Identity))
	ledger := slices.Sorted(slices.Values(must(s.compare(nil)).add))
	again := leaf(s.Issue(fired))

	server := must(must(s.Issue(named(pki.Broker, "b"))).Credentials())
	for want, listed := range map[*x509.Certificate][]string{renewed: nil, again: ledger} {
		check(os.WriteFile(s.path, backup, 0o600))
		check(s.adopt(listed))
		must(s.Revoke(fired.Identity))
		server.SetRevoked(pki.FromBroker, slices.Sorted(slices.Values(must(s.compare(nil)).add)))
		if next := leaf(s.Issue(fired)); !server.Revokes(want) || server.Revokes(other) || server.Revokes(next) {
			t.Errorf("with %v listed: its own %t, another's %t, its next %t", listed, server.Revokes(want), server.Revokes(other), server.Revokes(next))
		}
	}
}

func TestARotationWaitsForEveryHolderOfAName(t *testing.T) {
	s, team := newStore(t), named(pki.Submitter, "search")
	held := []*x509.Certificate{leaf(s.Issue(team)), leaf(s.Issue(team))}
	must(s.Rotate(nil, false))
	for _, cert := range held {
		if err := second(s.Rotate(nil, false)); !errors.As(err, new(BehindError)) {
			t.Fatalf("with a holder behind, the next step gives %v", err)
		}
		must(s.renew(leaf(s.renew(cert, someKey(), false)), someKey(), false))
	}
	must(s.Rotate(nil, false))
}

func TestATokenEndsWithTheCAThatMadeIt(t *testing.T) {
	s := newStore(t)
	must(s.Rotate(nil, false))
	old := must(s.Invite(anyNode, time.Hour, "ca:1"))
	must(s.Rotate(nil, false))
	fresh := must(s.Invite(anyNode, time.Hour, "ca:1"))
	must(s.Rotate(nil, false))
	wantRefusal(t, second(s.enrol(old.Secret, "a", someKey())), "unknown")
	must(s.enrol(fresh.Secret, "b", someKey()))
}

func TestEnrollingAgainReplacesACertificateThatTheHandshakeRefuses(t *testing.T) {
	t.Parallel()
	for name, kill := range map[string]func(*Store, *pki.Credentials){
		"revoked": func(s *Store, c *pki.Credentials) { must(s.Revoke(c.Identity())) },
		"left behind": func(s *Store, c *pki.Credentials) {
			must(s.Rotate(nil, false))
			check(pki.Bundle{CA: must(s.renew(c.Certificate(), someKey(), false)).CA}.Write(c.Folder()))
			must(s.Rotate(nil, true))
			must(s.Rotate(nil, true))
		},
	} {
		s, r, dir := newStore(t), named(pki.Broker, "b"), t.TempDir()
		check(must(s.Issue(r)).Write(dir))
		old := must(pki.Load(dir))
		kill(s, old)
		address := serving(t, s) // As after a restart.
		check(pki.Bundle{Authority: []byte(address)}.Write(dir))
		if keep, err := Keeps(t.Context(), old, must(s.Invite(r, time.Hour, address))); keep || err != nil {
			t.Errorf("%s: it is kept: %v", name, err)
		}
	}
}

func TestAFullDiskUsesUpNoRenewal(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	node := enrolled(t, s, serving(t, s), named(pki.Node, "n"))
	before := must(s.Holders())[0].Serial
	check(os.Symlink("/dev/full", filepath.Join(node.Folder(), ".room")))
	if _, _, err := Renew(t.Context(), node, true); err == nil || must(s.Holders())[0].Serial != before {
		t.Errorf("a certificate was signed, and the renewal gave %v", err)
	}
}

func TestThePortsForMetricsHearOfARevokedViewer(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	address := serving(t, s)
	viewer, node := enrolled(t, s, address, named(pki.Viewer, "v")), enrolled(t, s, address, named(pki.Node, "n"))
	server := must(NewServer(Options{Store: s, Log: quiet}))
	must(s.Revoke(viewer.Identity()))
	server.refresh()
	if !server.ForMetrics.Revokes(viewer.Certificate()) {
		t.Error("the authority lets it in")
	}
	if _, _, err := Renew(t.Context(), node, false); err != nil || !node.Revokes(viewer.Certificate()) {
		t.Error("the node lets it in", err)
	}
}

func TestARestoredAuthorityGivesNoFamilyThatIsRevoked(t *testing.T) {
	s, later := newStore(t), named(pki.Viewer, "later")
	server := must(must(s.Issue(named(pki.Broker, "b"))).Credentials())
	backup := must(os.ReadFile(s.path))
	must(s.Issue(later))
	must(s.Revoke(later.Identity))
	ledger := slices.Sorted(slices.Values(must(s.compare(nil)).add))
	server.SetRevoked(pki.FromBroker, ledger)
	check(os.WriteFile(s.path, backup, 0o600))
	if check(s.adopt(ledger)); server.Revokes(leaf(s.Issue(later))) {
		t.Error("its new certificate is revoked from the start")
	}
}

// listOf returns what the ledger lists once an authority has told it.
func listOf(s *Store, listed []string) []string {
	check(s.adopt(listed))
	return slices.Sorted(slices.Values(slices.Concat(listed, must(s.compare(listed)).add)))
}

func TestANewCAIssuesNothingThatAnOldOneRevoked(t *testing.T) {
	lost, admin := newStore(t), named(pki.Operator, "admin")
	must(lost.Issue(admin))
	must(lost.Revoke(admin.Identity))
	fresh := must(must(newStore(t).Issue(admin)).Credentials())
	if fresh.SetRevoked(pki.FromBroker, listOf(lost, nil)); fresh.Revokes(fresh.Certificate()) {
		t.Error("it is revoked from the start")
	}
}

func TestARevocationDuringARotationEndsWhatEitherCASigned(t *testing.T) {
	s, bob := newStore(t), named(pki.Operator, "bob")
	first := leaf(s.Issue(bob))
	must(s.Rotate(nil, false))
	backup := must(os.ReadFile(s.path))
	byOld := leaf(s.renew(first, someKey(), true))
	must(s.Rotate(nil, true))
	byNew, server := leaf(s.renew(byOld, someKey(), true)), must(must(s.Issue(named(pki.Broker, "b"))).Credentials())
	check(os.WriteFile(s.path, backup, 0o600))
	must(s.Revoke(bob.Identity))
	if server.SetRevoked(pki.FromBroker, listOf(s, nil)); !server.Revokes(byOld) || !server.Revokes(byNew) {
		t.Errorf("the old CA's is revoked: %t; the new CA's: %t", server.Revokes(byOld), server.Revokes(byNew))
	}
}

func TestARestoredAuthorityThatRevokesWithoutTheLedgerEndsTheCertificateInUse(t *testing.T) {
	s, bob := newStore(t), named(pki.Operator, "bob")
	must(s.Issue(bob))
	backup := must(os.ReadFile(s.path))
	must(s.Revoke(bob.Identity))
	ledger := listOf(s, nil)
	inUse := must(must(s.Issue(bob)).Credentials())
	check(os.WriteFile(s.path, backup, 0o600))
	must(s.Revoke(bob.Identity))
	ledger = listOf(s, ledger)
	next := leaf(s.Issue(bob))
	if inUse.SetRevoked(pki.FromBroker, listOf(s, ledger)); !inUse.Revokes(inUse.Certificate()) || inUse.Revokes(next) {
		t.Errorf("the one in use is revoked: %t; the next: %t", inUse.Revokes(inUse.Certificate()), inUse.Revokes(next))
	}
}

func TestARotationWaitsForNoEnrolmentThatIsOver(t *testing.T) {
	s, broker := newStore(t), named(pki.Broker, "b")
	first, wiped := leaf(s.Issue(broker)), leaf(s.Issue(broker))
	backup := must(os.ReadFile(s.path))
	later := leaf(s.renew(first, someKey(), true))
	check(os.WriteFile(s.path, backup, 0o600))
	wantRefusal(t, second(s.renew(later, someKey(), false)), "enrol again")
	again := leaf(s.Issue(broker))
	must(s.Rotate(nil, false))
	must(s.renew(leaf(s.renew(again, someKey(), false)), someKey(), false))
	if h := must(s.Holders())[0]; h.State != Lagging || h.Serial != pki.Serial(wiped) {
		t.Fatalf("the list does not show the certificate that is behind: %+v", h)
	}
	check(s.adopt([]string{pki.Serial(wiped)}))
	must(s.Rotate(nil, false))
}

func TestWhatAnOlderAuthorityIssuedAfterARevocationStaysGood(t *testing.T) {
	for _, deferred := range []bool{false, true} {
		s, node := newStore(t), named(pki.Node, "n")
		must(s.Issue(node))
		must(s.Revoke(node.Identity))
		ledger := slices.Sorted(slices.Values(must(s.compare(nil)).add)) // As the older one passes it on.
		if !deferred {
			listOf(s, nil)
		}
		check(s.update(func(t *tx) error { // Release 0.2.0 knows of no families, and drops the count.
			cert := leaf(must(t.head.signer()).Issue(node))
			return t.put(holdersBucket, keyOf(node.Identity), holder{Request: node, Certificates: []certificate{{Serial: pki.Serial(cert), Expires: cert.NotAfter}}})
		}))
		if listOf(s, ledger); must(s.Holders())[0].State != Good {
			t.Errorf("the upgraded authority has revoked it (deferred: %t)", deferred)
		}
	}
}

func TestARestoreBringsBackNoTokenOfANameThatWasRevoked(t *testing.T) {
	s, bob := newStore(t), named(pki.Operator, "bob")
	must(s.Issue(bob))
	token := must(s.Invite(bob, time.Hour, "ca:1"))
	backup := must(os.ReadFile(s.path))
	must(s.Revoke(bob.Identity))
	ledger := listOf(s, nil)
	check(os.WriteFile(s.path, backup, 0o600))
	listOf(s, ledger)
	wantRefusal(t, second(s.enrol(token.Secret, "", someKey())), "unknown")
}

func TestARotationWaitsForARefusedHolderThatHasNotEnrolledAgain(t *testing.T) {
	s := newStore(t)
	first := leaf(s.Issue(named(pki.Node, "n")))
	backup := must(os.ReadFile(s.path))
	later := leaf(s.renew(first, someKey(), true))
	check(os.WriteFile(s.path, backup, 0o600))
	wantRefusal(t, second(s.renew(later, someKey(), false)), "enrol again")
	must(s.Rotate(nil, false))
	if err := second(s.Rotate(nil, false)); !errors.As(err, new(BehindError)) {
		t.Errorf("the next step gives %v", err)
	}
}

func TestALostCertificateShowsARestoreThatTheLedgerDoesNot(t *testing.T) {
	s := newStore(t)
	backup := must(os.ReadFile(s.path))
	lost := leaf(s.Issue(named(pki.Node, "n")))
	check(os.WriteFile(s.path, backup, 0o600))
	must(s.level(nil)) // The ledger was put back too.
	wantRefusal(t, second(s.renew(lost, someKey(), false)), "enrol again")
	token := must(s.Invite(anyNode, time.Hour, "ca:1"))
	for _, name := range []string{"n", "yet-to-call"} {
		if got := must(s.doubt(token.Secret, named(pki.Node, name).Identity, "key")); got != nameMayBeTaken {
			t.Errorf("of %s, the doubt is %d", name, got)
		}
	}
	must(s.Revoke(named(pki.Node, "n").Identity))
	if got := must(s.doubt(token.Secret, named(pki.Node, "n").Identity, "key")); got != nameIsFree {
		t.Errorf("after a revocation, the doubt is %d", got)
	}
}
