package authority

import (
	"bytes"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/pki"
)

var writeSamples = flag.Bool("write-samples", false, "save a sample of the current format; never replace that of a release")

// sample is a copy of what a release wrote with its clock in the year 2000, so its keys are of no use.
type sample struct {
	*Store
	dir string
}

// withSample runs a story an hour after the sample was begun.
func withSample(t *testing.T, release string, story func(*testing.T, sample)) {
	dir := t.TempDir()
	check(os.CopyFS(dir, os.DirFS(filepath.Join("testdata", release))))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour - time.Second)
		story(t, sample{must(Open(dir)), dir})
	})
}

func (s sample) read(name string) []byte { return must(os.ReadFile(filepath.Join(s.dir, name))) }

func (s sample) cert(name string) *x509.Certificate {
	return must(pki.ParseCertificates(s.read(name + ".crt")))[0]
}

func (s sample) use(token, name string) error {
	return second(s.enrol(must(ParseToken(string(s.read(token+".token")))).Secret, name, someKey()))
}

func (s sample) ledger(name string) *testLedger {
	return newLedger(strings.Fields(string(s.read(name)))...)
}

func (s sample) wantHolders(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	for _, h := range must(s.Holders()) {
		got = append(got, fmt.Sprint(h.Identity, h.Pools, " ", h.State))
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Release 0.1.0 wrote this in the middle of a rotation.
func TestAFileWithValidCertificatesFromBefore030IsRefusedUntilTheyEnd(t *testing.T) {
	withSample(t, "0.1.0", func(t *testing.T, s sample) {
		before, held := s.read(File), s.cert("identity/tls")
		for _, err := range []error{second(NewServer(Options{Store: s.Store})), second(s.Revoke(named(pki.Node, "n").Identity)), second(s.Holders())} {
			wantRefusal(t, err, "'sublet pki renew'")
			wantRefusal(t, err, pki.Serial(held)+" scheduler s")
		}
		if !bytes.Equal(before, s.read(File)) {
			t.Error("the file has changed")
		}

		time.Sleep(366 * day)
		must(NewServer(Options{Store: s.Store}))
		s.wantHolders(t, `broker "gone" [] revoked`, `node "n" [] expired`, `scheduler "s" [p q] expired`, `viewer "left" [] revoked`)
		fresh, old := must(s.Issue(named(pki.Node, "n"))), must(pki.ReadBundle(filepath.Join(s.dir, "identity")))
		if !bytes.Equal(fresh.CA, old.CA) || !bytes.Equal(fresh.Revoked, old.Revoked) {
			t.Errorf("a new holder has other CAs, or is to refuse %q", fresh.Revoked)
		}
	})
}

// Release 0.3.0 wrote this at the first step of a rotation. "lost" was lost in a restore, and has called since. "bob" was
// revoked with no word from the ledger. What ends in "later" is from after this copy of the file.
var holdersOf030 = []string{
	`node "lost" [db] behind`, `node "n" [default web] behind`, `operator "ann" [] behind`, `scheduler "s" [p q] good`, `submitter "bob" [] good`, `viewer "v" [] behind`,
}

func TestAFileOf030KeepsItsMeaning(t *testing.T) { withSample(t, "0.3.0", checkMeaning) }

func TestAFileOf040KeepsItsMeaning(t *testing.T) {
	if *writeSamples {
		withSample(t, "0.3.0", func(_ *testing.T, s sample) {
			s.ledger("ledger").sync(s.Store)
			check(os.MkdirAll("testdata/0.4.0", 0o755))
			check(os.WriteFile("testdata/0.4.0/"+File, s.read(File), 0o644))
		})
	}
	converted := must(os.ReadFile("testdata/0.4.0/" + File))
	withSample(t, "0.3.0", func(t *testing.T, s sample) {
		check(os.WriteFile(s.path, converted, 0o600))
		checkMeaning(t, s)
	})
}

func checkMeaning(t *testing.T, s sample) {
	s.wantHolders(t, holdersOf030...)
	l := s.ledger("ledger")
	for range 2 {
		l.sync(s.Store)
		for _, name := range []string{"ann-revoked", "bob-revoked", "ann", "bob", "node", "lost", "viewer", "scheduler"} {
			if cert, want := s.cert(name), strings.HasSuffix(name, "revoked"); l.refuses(cert) != want || l.refusesIn030(cert) != want {
				t.Errorf("%s is revoked: %t, and in 0.3.0: %t", name, l.refuses(cert), l.refusesIn030(cert))
			}
		}
		l.lose()
	}

	wantRefusal(t, s.use("spent", ""), "has been used")
	wantRefusal(t, s.use("shared", "n"), "enrolled already")
	wantRefusal(t, s.use("shared", "lost"), "enrolled already")
	check(errors.Join(s.use("unused", ""), s.use("shared", "new")))

	wantRefusal(t, second(s.ask(s.cert("ann-revoked"), someKey(), true)), "revoked")
	if must(s.ask(s.cert("scheduler-renewed"), someKey(), false)).Cert != nil {
		t.Error("the conversion has made a certificate due")
	}
	queue := leaf(s.ask(s.cert("scheduler-renewed"), someKey(), true))
	if queue.VerifyHostname("s.test") != nil || time.Until(queue.NotAfter) != 365*day {
		t.Errorf("the scheduler was renewed for %v, until %v", queue.DNSNames, queue.NotAfter)
	}
	for name, pools := range map[string][]string{"node": {"default", "web"}, "lost": {"db"}, "ann": nil, "viewer": nil} {
		next := leaf(s.ask(s.cert(name), someKey(), false))
		if must(s.ask(next, someKey(), false)).Cert != nil || !slices.Equal(slices.Sorted(slices.Values(next.Subject.Organization)), pools) {
			t.Errorf("%s was renewed as %v, or is due again", name, next.Subject)
		}
	}
	must(s.Rotate(nil, false))
}

func TestAFileOf030ThatWasRestoredLearnsWhatThatReleaseLeftInTheLedger(t *testing.T) {
	withSample(t, "0.3.0", func(t *testing.T, s sample) {
		l := s.ledger("ledger-later")
		l.sync(s.Store)
		wantRefusal(t, s.use("spent-later", ""), "unknown")
		wantRefusal(t, second(s.ask(s.cert("viewer"), someKey(), true)), "revoked")
		for name, id := range map[string]pki.Request{"ann-later": named(pki.Operator, "ann"), "viewer-later": named(pki.Viewer, "v")} {
			if l.refuses(s.cert(name)) {
				t.Errorf("%s is locked out", name)
			}
			must(s.Revoke(id.Identity))
			next := leaf(s.Issue(id))
			if l.sync(s.Store); !l.refuses(s.cert(name)) || !l.refusesIn030(s.cert(name)) || l.refuses(next) {
				t.Errorf("%s is revoked: %t, and in 0.3.0: %t; its next: %t", name, l.refuses(s.cert(name)), l.refusesIn030(s.cert(name)), l.refuses(next))
			}
		}
	})
}

func TestListingAndMakingTokensLeaveAFileThatAServerOf030CanRead(t *testing.T) {
	withSample(t, "0.3.0", func(t *testing.T, s sample) {
		must(s.Invite(anyNode, time.Hour, "ca:1"))
		s.wantHolders(t, holdersOf030...)
		if tokens := must(s.Invitations()); len(tokens) != 4 {
			t.Errorf("the tokens are %v", tokens)
		}
		check(s.transact(read, func(tx *tx) error {
			if tx.head.Format != 1 || s.Converted() {
				t.Error("the file has been converted")
			}
			return nil
		}))
		if must(s.Revoke(named(pki.Node, "n").Identity)); !s.Converted() {
			t.Error("a revocation has not converted it")
		}
	})
}

func TestALedgerThatIsNotYetUpgradedTakesARevocation(t *testing.T) {
	s, l, ann := newStore(t), newLedger(), named(pki.Operator, "ann")
	l.noRegistry = true
	server := answeredBy(t, s, l.trySync)
	renewed := leaf(server.renew(t.Context(), leaf(s.Issue(ann)), someKey(), true))
	must(s.Revoke(ann.Identity))
	if err := l.trySync(s); !errors.Is(err, ErrNoRegistry) || !l.refusesIn030(renewed) {
		t.Errorf("it is revoked: %t, after %v", l.refusesIn030(renewed), err)
	}
}
