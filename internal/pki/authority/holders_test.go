package authority

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

func TestARotationWaitsForEveryHolderOfAName(t *testing.T) {
	s, team := newStore(t), named(pki.Submitter, "search")
	held := []*x509.Certificate{leaf(s.Issue(team)), leaf(s.Issue(team))}
	must(s.Rotate(nil, false))
	for _, cert := range held {
		if err := second(s.Rotate(nil, false)); !errors.As(err, new(BehindError)) {
			t.Fatalf("with a holder behind, the next step gives %v", err)
		}
		must(s.ask(leaf(s.ask(cert, someKey(), false)), someKey(), false))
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
			check(pki.Bundle{CA: must(s.ask(c.Certificate(), someKey(), false)).CA}.Write(c.Folder()))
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

func TestARenewalKeepsItsTermsAndItsEnrolment(t *testing.T) {
	s, r := newStore(t), named(pki.Scheduler, "s", "p", "q")
	r.Hosts, r.Lifetime = []string{"s.test", "10.0.0.1"}, 2*day
	restore := s.backUp()
	first := leaf(s.Issue(r))
	for _, onRecord := range []bool{true, false} {
		next := leaf(s.ask(first, someKey(), true))
		life := next.NotAfter.Sub(next.NotBefore) - pki.Backdate
		if !slices.Equal(next.Subject.Organization, r.Pools) || next.VerifyHostname("s.test") != nil || next.VerifyHostname("10.0.0.1") != nil ||
			life.Round(time.Minute) != r.Lifetime || !reflect.DeepEqual(pki.OriginOf(next), pki.OriginOf(first)) {
			t.Errorf("on record %t: it is for %v, %v and %v, lasts %v, and is from %v", onRecord, next.Subject, next.DNSNames, next.IPAddresses, life, pki.OriginOf(next))
		}
		restore()
	}
}

func TestACertificateThatNoAuthoritySignedIsNotRenewed(t *testing.T) {
	ca := pkitest.New(t)
	s := must(Init(t.TempDir(), ca.CA))
	wantRefusal(t, second(s.ask(ca.Credentials(pki.Operator, "o").Certificate(), someKey(), true)), "another issuer")
}

func TestRevokingANameWorksOnAClockThatStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, l, ann := newStore(t), newLedger(), named(pki.Operator, "ann")
		cert := leaf(s.Issue(ann))
		for range 3 {
			must(s.Revoke(ann.Identity))
			next := leaf(s.enrol(must(s.Invite(ann, time.Hour, "ca:1")).Secret, "", someKey()))
			l.sync(s)
			byTime := pki.RevocableOf(cert)
			if byTime.Numbers = nil; !byTime.In(l.list()) || l.refuses(next) {
				t.Fatalf("the old one is revoked by its time: %t; the new one is revoked: %t", byTime.In(l.list()), l.refuses(next))
			}
			cert = next
		}
	})
}

func TestANewCAIsBoundByNothingThatTheLedgerHasOfTheOldOne(t *testing.T) {
	lost, fresh, l, admin := newStore(t), newStore(t), newLedger(), named(pki.Operator, "admin")
	must(lost.Issue(admin))
	must(lost.Issue(named(pki.Node, "n", "web")))
	must(lost.Issue(named(pki.Node, "gone")))
	must(lost.Revoke(admin.Identity))
	l.sync(lost)
	cert := leaf(fresh.Issue(admin))
	if l.sync(fresh); l.refuses(cert) {
		t.Error("it is revoked from the start")
	}
	node := leaf(fresh.enrol(must(fresh.Invite(anyNode, time.Hour, "ca:1")).Secret, "n", someKey()))
	must(fresh.Rotate(nil, false))
	for _, held := range []*x509.Certificate{cert, node} {
		must(fresh.ask(leaf(fresh.ask(held, someKey(), false)), someKey(), false))
	}
	must(fresh.Rotate(nil, false))
}
