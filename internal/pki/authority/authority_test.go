package authority

import (
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

const day = 24 * time.Hour

var (
	quiet   = slog.New(slog.DiscardHandler)
	anyNode = pki.Request{Identity: pki.Identity{Role: pki.Node}}
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func second[T any](_ T, err error) error { return err }

func wantRefusal(t *testing.T, err error, part string) {
	t.Helper()
	if !errors.As(err, new(RefusalError)) || !strings.Contains(err.Error(), part) {
		t.Errorf("got %v, want a refusal with %q", err, part)
	}
}

func named(role pki.Role, name string, pools ...string) pki.Request {
	return pki.Request{Identity: pki.Identity{Role: role, Name: name, Pools: pools}}
}

func newStore(tb testing.TB) *Store { return must(Init(tb.TempDir(), must(pki.NewCA()))) }

func someKey() crypto.PublicKey {
	key, _, err := pki.NewKey()
	return must(key, err).Public()
}

// serving runs a server beside a ledger, and returns its address.
func serving(tb testing.TB, s *Store) string { return servingWith(tb, s, newLedger().serve(tb, s)) }

func servingWith(tb testing.TB, s *Store, brokers ...string) string {
	listener, done := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	server := must(NewServer(Options{Store: s, Brokers: brokers, AskEvery: time.Second, Log: quiet}))
	go func() { done <- server.Serve(tb.Context(), listener) }()
	tb.Cleanup(func() { check(<-done) })
	return listener.Addr().String()
}

func enrolled(t *testing.T, s *Store, address string, r pki.Request) *pki.Credentials {
	dir := t.TempDir()
	check(Enrol(t.Context(), must(ParseToken(must(s.Invite(r, time.Hour, address)).Text()+"\r\n")), "", dir))
	return must(pki.Load(dir))
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for began := time.Now(); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// handshake reports whether a client and a server accept each other.
func handshake(server, client *pki.Credentials) error {
	l := must(tls.Listen("tcp", "127.0.0.1:0", server.ServerTLS()))
	defer l.Close()
	done := make(chan error)
	go func() {
		c := must(l.Accept())
		defer c.Close()
		done <- c.(*tls.Conn).Handshake()
	}()
	c, err := client.Dial(context.Background(), nil, l.Addr().String(), "test")
	if err == nil {
		defer c.Close()
	}
	return errors.Join(err, <-done)
}

func TestASharedTokenNeverTakesAnotherNodesName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, key := newStore(t), someKey()
		secret := must(s.Invite(anyNode, time.Hour, "ca:1")).Secret
		must(s.enrol(secret, "n1", key))
		must(s.enrol(secret, "n1", key)) // The answer was lost.
		must(s.enrol(secret, "n2", someKey()))
		wantRefusal(t, second(s.enrol(secret, "n1", someKey())), "enrolled already")
		wantRefusal(t, second(s.enrol(secret, "../n", someKey())), "name")
		wantRefusal(t, second(s.enrol(secret+"x", "n3", someKey())), "unknown")
		if n := must(s.Revoke(named(pki.Node, "n1").Identity)); n != 2 {
			t.Errorf("revoked %d certificates", n)
		}
		must(s.enrol(secret, "n1", someKey()))
		time.Sleep(time.Hour)
		wantRefusal(t, second(s.enrol(secret, "n3", someKey())), "expired")
	})
}

func TestANamedTokenIsGoodOnceForItsOwnIdentity(t *testing.T) {
	s := newStore(t)
	secret := must(s.Invite(named(pki.Scheduler, "s", "p"), time.Hour, "ca:1")).Secret
	cert := must(pki.ParseCertificates(must(s.enrol(secret, "another", someKey())).Cert))[0]
	if id := must(pki.IdentityOf(cert)); id.Name != "s" || !id.HasPool("p") || id.HasPool("q") {
		t.Errorf("got %+v", id)
	}
	wantRefusal(t, second(s.enrol(secret, "", someKey())), "has been used")
	wantRefusal(t, second(s.Issue(named(pki.Scheduler, "s", "q"))), "revoke it first")

	secret = must(s.Invite(named(pki.Viewer, "v"), time.Hour, "ca:1")).Secret
	check(s.Withdraw(must(s.Invitations())[0].ID))
	wantRefusal(t, second(s.enrol(secret, "", someKey())), "withdrawn")
	if file := must(os.ReadFile(s.path)); strings.Contains(string(file), secret) || must(os.Stat(s.path)).Mode().Perm() != 0o600 {
		t.Error("the file holds a token's secret, or others can read it")
	}
}

func TestBadRequestsAreRefusedByName(t *testing.T) {
	s := newStore(t)
	for want, r := range map[string]pki.Request{
		"name:":     named(pki.Operator, ""),
		"role:":     named(pki.Authority, "a"),
		"pools":     named(pki.Scheduler, "s", "a b"),
		"hosts":     {Identity: anyNode.Identity, Hosts: []string{"broker"}},
		"lifetime:": {Identity: anyNode.Identity, Lifetime: -time.Hour},
	} {
		wantRefusal(t, second(s.Invite(r, time.Hour, "ca:1")), want)
	}
	wantRefusal(t, second(s.Invite(anyNode, 0, "ca:1")), "ttl:")
	wantRefusal(t, second(Init(filepath.Dir(s.path), must(pki.NewCA()))), "holds a CA already")
	wantRefusal(t, second(keyIn([]byte("junk"))), "certificate_request")
}

func TestRenewalIsDueAtAThirdAndRevokingANameEndsEveryCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		first := must(pki.ParseCertificates(must(s.Issue(named(pki.Broker, "b"))).Cert))[0]
		time.Sleep(29 * day)
		if must(s.ask(first, someKey(), false)).Cert != nil {
			t.Error("renewed early")
		}
		time.Sleep(day)
		thiefs := must(pki.ParseCertificates(must(s.ask(first, someKey(), false)).Cert))[0]
		must(s.Revoke(named(pki.Broker, "b").Identity))
		wantRefusal(t, second(s.ask(first, someKey(), true)), "revoked")
		wantRefusal(t, second(s.ask(thiefs, someKey(), true)), "revoked")
		if told := strings.Fields(string(must(s.Issue(named(pki.Node, "n"))).Revoked)); len(told) != 4 { // With their family, and the name.
			t.Errorf("a node is told of the revoked servers %v", told)
		}
		l := newLedger()
		l.sync(s)
		time.Sleep(68 * day)
		l.sync(s)
		if list := l.list(); len(list) != 3 || slices.Contains(list, pki.Serial(first)) || !slices.Contains(list, pki.Serial(thiefs)) {
			t.Errorf("a week after the first has expired: %v", list)
		}
		time.Sleep(30 * day)
		if l.sync(s); len(l.list()) > 0 || len(must(s.Issue(named(pki.Node, "m"))).Revoked) > 0 {
			t.Errorf("a week after both have: %v", l.list())
		}
	})
}

func TestAHolderCannotGrowWithoutBound(t *testing.T) {
	s := newStore(t)
	cert := must(pki.ParseCertificates(must(s.Issue(named(pki.Node, "n"))).Cert))[0]
	for range maxCertificates - 1 {
		must(s.ask(cert, someKey(), true))
	}
	wantRefusal(t, second(s.ask(cert, someKey(), true)), "unexpired certificates")
}

func TestATokensSecretGoesOnlyToItsAuthority(t *testing.T) {
	t.Parallel()
	ours, theirs := newStore(t), newStore(t)
	// A broker's certificate is from the pinned CA, and the CA's own is public.
	broker := must(ours.Issue(named(pki.Broker, "b")))
	broker.Cert = append(broker.Cert, broker.CA...)
	impostor := must(tls.Listen("tcp", "127.0.0.1:0", must(broker.Credentials()).OpenServerTLS()))
	defer impostor.Close()
	go func() { _, _ = must(impostor.Accept()).Read([]byte{0}) }()
	for _, address := range []string{serving(t, theirs), impostor.Addr().String()} {
		dir := t.TempDir()
		err := Enrol(t.Context(), must(ours.Invite(anyNode, time.Hour, address)), "n", dir)
		if !errors.Is(err, pki.ErrNotPinned) || len(must(os.ReadDir(dir))) > 0 {
			t.Errorf("got %v", err)
		}
	}
}

func TestEveryPairTrustsEachOtherThroughARotation(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	address := serving(t, s)
	broker, node := enrolled(t, s, address, named(pki.Broker, "b")), enrolled(t, s, address, named(pki.Node, "n"))
	stale := must(pki.ReadBundle(node.Folder()))
	for step := range int(phases) {
		must(s.Rotate(nil, false))
		for _, c := range []*pki.Credentials{broker, node} {
			if step < 2 && !errors.As(second(s.Rotate(nil, false)), new(BehindError)) {
				t.Fatalf("step %d went on without %v", step, c.Identity())
			}
			eventually(t, "it has renewed", func() bool { renewed, _, _ := Renew(t.Context(), c, false); return renewed })
			if err := handshake(broker, node); err != nil {
				t.Fatalf("step %d, after %v renewed: %v", step, c.Identity(), err)
			}
		}
	}
	stale.CA = must(pki.ReadBundle(node.Folder())).CA
	if err := handshake(broker, must(stale.Credentials())); err == nil {
		t.Error("a certificate from the old CA still works")
	}
}

func TestARunningProgramRenewsAndLearnsOfRevokedServers(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	address := serving(t, s)
	broker, node := enrolled(t, s, address, named(pki.Broker, "b")), enrolled(t, s, address, named(pki.Node, "n"))
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { defer close(done); KeepFresh(ctx, node, quiet) }()
	defer func() { cancel(); <-done }()
	before := node.Certificate()
	must(s.Rotate(nil, false))
	eventually(t, "the node has a new key", func() bool { return digestKey(node.Certificate().PublicKey) != digestKey(before.PublicKey) })
	check(handshake(broker, node))
	must(s.Revoke(broker.Identity()))
	eventually(t, "the node refuses the broker", func() bool { return handshake(broker, node) != nil })
	_, _, err := Renew(t.Context(), broker, true)
	wantRefusal(t, err, "revoked")
	if keep, err := Keeps(t.Context(), broker, must(s.Invite(named(pki.Broker, "b"), time.Hour, address))); keep || err != nil {
		t.Errorf("enrolling again would keep a revoked identity: %v", err)
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add(Token{pki.Node, "", "ca:1", pinOf(pkitest.New(f).Certificate()), "SECRET"}.Text())
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseToken(text); err == nil && must(ParseToken(token.Text())) != token {
			t.Errorf("%q changes when it is written and read", text)
		}
	})
}

// BenchmarkFleet enrols nodes over loopback, and then has each ask for a renewal that is not due.
func BenchmarkFleet(b *testing.B) {
	s, dir := newStore(b), b.TempDir()
	token := must(s.Invite(anyNode, time.Hour, serving(b, s)))
	nodes := 0
	b.Run("enrol", func(b *testing.B) {
		for ; b.Loop(); nodes++ {
			check(Enrol(b.Context(), token, "n"+strconv.Itoa(nodes), dir))
		}
	})
	b.Run("ask", func(b *testing.B) {
		for node := must(pki.Load(dir)); b.Loop(); {
			_, _, err := Renew(b.Context(), node, false)
			check(err)
		}
	})
}
