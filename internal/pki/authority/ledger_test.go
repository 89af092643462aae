package authority

import (
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
	authoritypb "sublet.example/sublet/proto/sublet/authority/v1"
	"sublet.example/sublet/proto/sublet/authority/v1/authorityv1connect"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// testLedger is the real state machine behind the calls that an authority makes of a broker, with no Raft.
type testLedger struct {
	subletv1connect.OperatorServiceClient // Nil: the authority makes no other call.

	mu         sync.Mutex
	ledger     *ledger.Ledger
	clusters   grant.ClusterID
	syncsLeft  int // If positive, how many more calls of Sync succeed, plus one.
	noRegistry bool
}

func newLedger(listed ...string) *testLedger {
	l := new(testLedger)
	l.lose()
	l.revoke(listed...)
	return l
}

// lose stands for a restore from a backup that has none of the authority's rows or revocations.
func (l *testLedger) lose() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clusters++
	l.ledger = ledger.New(l.clusters, ledger.DefaultLimits)
}

func (l *testLedger) apply(b ledger.Batch) ledger.Result {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Apply(&ledger.Entry{Term: 1, Wall: time.Now().Unix(), Batches: []ledger.Batch{b}})[0]
}

func (l *testLedger) revoke(serials ...string) {
	l.apply(ledger.Batch{Revoke: &ledger.Revoke{Add: serials}})
}

func (l *testLedger) list() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ledger.Revoked().Serials
}

// refuses is what a verifier with the ledger's list does.
func (l *testLedger) refuses(cert *x509.Certificate) bool { return pki.RevocableOf(cert).In(l.list()) }

// refusesIn030 is what a verifier of release 0.3.0 does: it knows a certificate's own serial number and its family.
func (l *testLedger) refusesIn030(cert *x509.Certificate) bool {
	prefix, _ := pki.PrefixOf(pki.Serial(cert))
	return slices.Contains(l.list(), pki.Serial(cert)) || slices.Contains(l.list(), prefix.Family)
}

func (l *testLedger) ListRevoked(context.Context, *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
	list := l.list()
	return &pb.ListRevokedResponse{Serials: list, Version: pki.ListVersion(list)}, nil
}

func (l *testLedger) Revoke(_ context.Context, r *pb.RevokeRequest) (*pb.RevokeResponse, error) {
	l.apply(ledger.Batch{Revoke: &ledger.Revoke{Add: r.GetSerials(), Remove: r.GetForget()}})
	return &pb.RevokeResponse{}, nil
}

// failAfter lets so many more calls of Sync succeed, or all if it is negative.
func (l *testLedger) failAfter(calls int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.syncsLeft = calls + 1
}

func (l *testLedger) admitSync() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.noRegistry:
		return connect.NewError(connect.CodeUnimplemented, errors.New("not upgraded"))
	case l.syncsLeft == 1:
		return connect.NewError(connect.CodeUnavailable, errors.New("no quorum"))
	case l.syncsLeft > 1:
		l.syncsLeft--
	}
	return nil
}

func (l *testLedger) Sync(_ context.Context, r *authoritypb.SyncRequest) (*authoritypb.SyncResponse, error) {
	if err := l.admitSync(); err != nil {
		return nil, err
	}
	return registry.ReplyTo(*l.apply(ledger.Batch{Registry: new(registry.RequestFrom(r))}).Registry), nil
}

func (l *testLedger) trySync(s *Store) error {
	return (&Syncer{Store: s}).syncWith(context.Background(), broker{l, l})
}

func (l *testLedger) sync(s *Store) { check(l.trySync(s)) }

// serve answers as a broker of a CA that follows each step of a rotation at once, and returns its address.
func (l *testLedger) serve(tb testing.TB, s *Store) string {
	mux := http.NewServeMux()
	mux.Handle(authorityv1connect.NewRegistryServiceHandler(l))
	mux.Handle(subletv1connect.NewOperatorServiceHandler(l))
	config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		bundle, _, err := s.self(pki.Broker)
		if err != nil {
			return nil, err
		}
		config := must(bundle.Credentials()).ServerTLS()
		config.NextProtos = []string{"h2"}
		return config, nil
	}}
	listener, web := must(net.Listen("tcp", "127.0.0.1:0")), &http.Server{Handler: mux}
	go func() { _ = web.Serve(tls.NewListener(listener, config)) }()
	tb.Cleanup(func() { _ = web.Close() })
	return listener.Addr().String()
}

func leaf(b pki.Bundle, err error) *x509.Certificate {
	return must(pki.ParseCertificates(must(b, err).Cert))[0]
}

// ask is a holder's call, beside a ledger that lists nothing new.
func (s *Store) ask(shown *x509.Certificate, key crypto.PublicKey, forced bool) (pki.Bundle, error) {
	r, folder, err := s.receive(shown)
	if err != nil || !r.due && !forced {
		return folder, err
	}
	return s.renew(shown, key, true)
}

// backUp copies the file, and returns a function that puts the copy back.
func (s *Store) backUp() (restore func()) {
	backup := must(os.ReadFile(s.path))
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		check(os.WriteFile(s.path, backup, 0o600))
	}
}
