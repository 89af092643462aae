package authority

import (
	"crypto/x509"
	"errors"
	"os"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
)

func TestARevocationEndsWhatTheFileAndTheLedgerBothLost(t *testing.T) {
	s, l, ann := newStore(t), newLedger(), named(pki.Operator, "ann")
	first, other := leaf(s.Issue(ann)), leaf(s.Issue(named(pki.Operator, "ann-2")))
	restore := s.backUp()
	lost := []*x509.Certificate{leaf(s.ask(first, someKey(), true))}
	for range 2 {
		must(s.Revoke(ann.Identity))
		lost = append(lost, leaf(s.Issue(ann)))
	}
	lost = append(lost, leaf(s.ask(lost[2], someKey(), true)))
	restore()
	must(s.Revoke(ann.Identity))
	next := leaf(s.Issue(ann))
	l.sync(s)
	for i, cert := range lost {
		if !l.refuses(cert) {
			t.Errorf("certificate %d is still good", i)
		}
		wantRefusal(t, second(s.ask(cert, someKey(), true)), "revoked")
	}
	if !l.refusesIn030(lost[0]) || l.refuses(other) || l.refuses(next) {
		t.Errorf("0.3.0 refuses the lost renewal: %t; another's is revoked: %t; its next: %t", l.refusesIn030(lost[0]), l.refuses(other), l.refuses(next))
	}
}

func TestARestoredAuthorityThatRevokesWithoutTheLedgerEndsTheCertificateInUse(t *testing.T) {
	s, l, bob := newStore(t), newLedger(), named(pki.Operator, "bob")
	must(s.Issue(bob))
	restore := s.backUp()
	must(s.Revoke(bob.Identity))
	inUse := leaf(s.Issue(bob))
	l.sync(s)
	restore()
	must(s.Revoke(bob.Identity))
	next := leaf(s.Issue(bob))
	if l.sync(s); !l.refuses(inUse) || !l.refusesIn030(inUse) || l.refuses(next) {
		t.Errorf("the one in use is revoked: %t, and in 0.3.0: %t; the next: %t", l.refuses(inUse), l.refusesIn030(inUse), l.refuses(next))
	}
}

func TestARestoredAuthoritySignsNothingThatIsRevokedFromTheStart(t *testing.T) {
	s, l, later := newStore(t), newLedger(), named(pki.Viewer, "later")
	restore := s.backUp()
	must(s.Issue(later))
	must(s.Revoke(later.Identity))
	l.sync(s)
	restore()
	cert := leaf(s.Issue(later)) // Before it has asked the ledger.
	if l.sync(s); l.refuses(cert) {
		t.Error("it is revoked")
	}
}

func TestARevocationDuringARotationEndsWhatEitherCASigned(t *testing.T) {
	s, l, bob := newStore(t), newLedger(), named(pki.Operator, "bob")
	first := leaf(s.Issue(bob))
	must(s.Rotate(nil, false))
	restore := s.backUp()
	byOld := leaf(s.ask(first, someKey(), true))
	must(s.Rotate(nil, true))
	byNew := leaf(s.ask(byOld, someKey(), true))
	restore()
	must(s.Revoke(bob.Identity))
	l.sync(s)
	for _, cert := range []*x509.Certificate{byOld, byNew} {
		if !l.refuses(cert) || !l.refusesIn030(cert) {
			t.Errorf("that of %q is revoked: %t, and in 0.3.0: %t", cert.Issuer, l.refuses(cert), l.refusesIn030(cert))
		}
	}
}

func TestARestoreBringsBackNoTokenOfANameThatWasRevoked(t *testing.T) {
	s, l, bob := newStore(t), newLedger(), named(pki.Operator, "bob")
	must(s.Issue(bob))
	token := must(s.Invite(bob, time.Hour, "ca:1"))
	restore := s.backUp()
	must(s.Revoke(bob.Identity))
	l.sync(s)
	restore()
	l.sync(s)
	wantRefusal(t, second(s.enrol(token.Secret, "", someKey())), "unknown")
	if left := must(s.Invitations()); len(left) > 0 {
		t.Errorf("it lists %v", left)
	}
}

func TestAHolderThatBothHaveLostKeepsItsNameAndHoldsUpARotationOnceItCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, node := newStore(t), named(pki.Node, "n", "web")
		first := leaf(s.Issue(node))
		restore := s.backUp()
		time.Sleep(89 * day)
		lost := []*x509.Certificate{leaf(s.ask(first, someKey(), false)), leaf(s.Issue(named(pki.Node, "m")))}
		time.Sleep(2 * day) // The one in the backup runs out.
		restore()
		must(s.Rotate(nil, false))
		token := must(s.Invite(anyNode, time.Hour, "ca:1"))
		for _, cert := range lost {
			_, _, err := s.receive(cert)
			check(err)
			wantRefusal(t, second(s.enrol(token.Secret, cert.Subject.CommonName, someKey())), "enrolled already")
		}
		for _, cert := range lost {
			if err := second(s.Rotate(nil, false)); !errors.As(err, new(BehindError)) {
				t.Fatalf("with a holder behind, the next step gives %v", err)
			}
			next := leaf(s.ask(cert, someKey(), false))
			if must(s.ask(next, someKey(), false)).Cert != nil || !slices.Equal(next.Subject.Organization, cert.Subject.Organization) {
				t.Errorf("%v is due again, or has other pools", next.Subject)
			}
		}
		must(s.Rotate(nil, false))
	})
}

func TestANameThatBothHaveLostIsNotGivenAwayBeforeItsHolderCalls(t *testing.T) {
	s, l := newStore(t), newLedger()
	token := must(s.Invite(anyNode, time.Hour, "ca:1"))
	restore := s.backUp()
	must(s.enrol(token.Secret, "n", someKey()))
	l.sync(s)
	restore()
	l.lose()
	l.sync(s)
	var broken error
	if second(s.enrol(token.Secret, "n", someKey())) == nil {
		broken = errors.New("a stranger took the name")
	}
	knownbug.Shows(t, "restored-ca-frees-an-unseen-name", "a stranger took", broken)
}

func TestALostCertificateGainsNoPoolOfALaterEnrolment(t *testing.T) {
	s := newStore(t)
	restore := s.backUp()
	lost := leaf(s.Issue(named(pki.Node, "n")))
	restore()
	must(s.Issue(named(pki.Node, "n", "payments")))
	if pools := leaf(s.ask(lost, someKey(), true)).Subject.Organization; len(pools) > 0 {
		t.Errorf("it has the pools %v", pools)
	}
}

func TestALostCertificateThatTheLedgerListsIsNotRenewed(t *testing.T) {
	t.Parallel()
	s, l, dir := newStore(t), newLedger(), t.TempDir()
	restore := s.backUp()
	check(must(s.Issue(named(pki.Operator, "o"))).Write(dir))
	lost := must(pki.Load(dir))
	restore()
	l.revoke(pki.Serial(lost.Certificate()))
	l.sync(s)
	check(pki.Bundle{Authority: []byte(servingWith(t, s, l.serve(t, s)))}.Write(dir))
	_, _, err := Renew(t.Context(), lost, true)
	wantRefusal(t, err, "revoked")
}

func TestARotationAfterARestoreCountsNoStepOfTheOneThatWasLost(t *testing.T) {
	s, l := newStore(t), newLedger()
	cert := leaf(s.Issue(named(pki.Node, "n")))
	restore := s.backUp()
	must(s.Rotate(nil, false))
	must(s.ask(leaf(s.ask(cert, someKey(), false)), someKey(), false))
	l.sync(s)
	restore()
	l.sync(s)
	must(s.Rotate(nil, false)) // To a CA that the node has never seen.
	if err := second(s.Rotate(nil, false)); !errors.As(err, new(BehindError)) {
		t.Errorf("the next step gives %v", err)
	}
}

func TestARotationWaitsForNoEnrolmentThatIsOver(t *testing.T) {
	s, l, broker := newStore(t), newLedger(), named(pki.Broker, "b")
	first, wiped := leaf(s.Issue(broker)), leaf(s.Issue(broker))
	restore := s.backUp()
	later := leaf(s.ask(first, someKey(), true))
	restore()
	must(s.Rotate(nil, false))
	must(s.ask(leaf(s.ask(later, someKey(), false)), someKey(), false))
	if h := must(s.Holders())[0]; h.State != Lagging || h.Serial != pki.Serial(wiped) {
		t.Fatalf("the list does not show the certificate that is behind: %+v", h)
	}
	l.revoke(pki.Serial(wiped))
	l.sync(s)
	must(s.Rotate(nil, false))
}

// addNodes records holders without signing for them.
func addNodes(s *Store, count int) {
	check(s.update(func(t *tx) error {
		for i := range count {
			prefix := pki.NewSerialPrefix(digest([]byte{byte(i)}))
			check(t.recordCertificates(registry.Subject{Role: "node", Name: "web-" + strconv.Itoa(i)}, registry.Certificate{
				Serial: prefix.Family + prefix.Enrolment + "0123456789abcdef", Key: digest(nil), Issuer: t.issuers()[0], Trust: t.head.trustID(),
				Lifetime: pki.DefaultLifetime, Enrolled: t.now, Issued: t.now, Expires: t.now.Add(pki.DefaultLifetime), Shown: true,
			}))
		}
		return nil
	}))
}

func TestAFleetOfManyPagesPassesEitherWay(t *testing.T) {
	const count = 4000
	s, l := newStore(t), newLedger()
	restore := s.backUp()
	addNodes(s, count)
	l.sync(s)
	l.lose()
	l.failAfter(2)
	if l.trySync(s) == nil {
		t.Fatal("two calls were enough")
	}
	l.failAfter(-1)
	l.sync(s)
	restore()
	if l.sync(s); len(must(s.Holders())) != count {
		t.Errorf("%d holders came back", len(must(s.Holders())))
	}
	before := must(os.ReadFile(s.path))
	if l.sync(s); !slices.Equal(before, must(os.ReadFile(s.path))) {
		t.Error("with nothing to pass on, the file was written")
	}
}

func TestATokenWithNoNameGivesNoCertificateThatTheLedgerLacks(t *testing.T) {
	t.Parallel()
	s, l, key := newStore(t), newLedger(), someKey()
	server := answeredBy(t, s, l.trySync)
	l.sync(s)
	token := must(s.Invite(anyNode, time.Hour, "ca:1"))
	for _, calls := range []int{0, 1} {
		l.failAfter(calls)
		if b, err := server.enrol(t.Context(), token.Secret, "n", key); !errors.Is(err, errNeedsLedger) || b.Cert != nil {
			t.Errorf("with the ledger gone after %d calls, it got %v", calls, err)
		}
	}
	l.failAfter(-1)
	must(server.enrol(t.Context(), token.Secret, "n", key))
}

func TestAFileThatIsPutBackInTheMiddleOfAnEnrolmentGivesNoCertificate(t *testing.T) {
	t.Parallel()
	s, l, syncs := newStore(t), newLedger(), 0
	var restore func()
	server := answeredBy(t, s, func(s *Store) error {
		if syncs++; syncs == 2 { // It has signed, and the ledger has yet to hear.
			restore()
		}
		return l.trySync(s)
	})
	l.sync(s)
	token := must(s.Invite(anyNode, time.Hour, "ca:1"))
	restore = s.backUp()
	if b, err := server.enrol(t.Context(), token.Secret, "n", someKey()); !errors.Is(err, errNeedsLedger) || b.Cert != nil {
		t.Errorf("it got %v", err)
	}
}

// BenchmarkRestore has a restored file take in a fleet of 20,000, and then revokes one node.
func BenchmarkRestore(b *testing.B) {
	s, l := newStore(b), newLedger()
	restore := s.backUp()
	addNodes(s, 20_000)
	l.sync(s)
	b.Run("fetch", func(b *testing.B) {
		for b.Loop() {
			restore()
			l.sync(s)
		}
	})
	b.Run("revoke", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			must(s.Revoke(pki.Identity{Role: pki.Node, Name: "web-" + strconv.Itoa(i)}))
			l.sync(s)
		}
	})
}

func TestAFileFromTheMiddleOfARotationTrustsNoCAThatWasDropped(t *testing.T) {
	for _, backedUpAfter := range []int{1, 2} {
		s, l := newStore(t), newLedger()
		kept, shutOut := leaf(s.Issue(named(pki.Node, "n"))), leaf(s.Issue(named(pki.Operator, "gone")))
		var restore func()
		var last pki.Bundle
		for step := 1; step <= int(phases); step++ {
			must(s.Rotate(nil, true))
			last = must(s.ask(kept, someKey(), false))
			if kept = leaf(last, nil); step == backedUpAfter {
				restore = s.backUp()
			}
			l.sync(s)
		}
		restore()
		if r, _, err := s.receive(kept); err != nil || !r.fromLater {
			t.Errorf("before it has read the ledger, it would hand out its CAs: %v", err)
		}
		l.sync(s)
		if now := must(s.ask(kept, someKey(), false)); string(now.CA) != string(last.CA) {
			t.Errorf("a copy from after step %d hands out other CAs", backedUpAfter)
		}
		wantRefusal(t, second(s.ask(shutOut, someKey(), false)), "has been replaced")
	}
}
