package authority

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"sublet.example/sublet/internal/base/jsoncodec"
	"sublet.example/sublet/internal/base/tlslisten"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/authority/v1"
	rpc "sublet.example/sublet/proto/sublet/authority/v1/authorityv1connect"
)

const (
	selfLifetime = 48 * time.Hour
	// refreshEvery is how soon the server follows a step of a rotation, and syncEvery how soon the file and the ledger agree.
	refreshEvery = time.Second
	syncEvery    = 5 * time.Second
	// syncWait is how long a call waits for a ledger that it can't do without. It leaves time for two such waits in an exchange.
	syncWait = 12 * time.Second
	// courtesyWait is how long a call that can do without the ledger waits for it.
	courtesyWait = 2 * time.Second

	maxConns   = 1024
	maxRequest = 8 << 10 // Bytes.
	// exchange bounds one call. A connection carries only one, so that a stranger can't keep its socket.
	exchange = 30 * time.Second
)

// Options are a Server's settings.
type Options struct {
	Store    *Store
	Brokers  []string
	AskEvery time.Duration // How often holders are to call.
	Log      *slog.Logger
}

// Server answers enrolments and renewals.
type Server struct {
	Options
	Credentials *pki.Credentials // Its own, which it renews itself.
	// ForMetrics is the same identity, and follows each revocation. The other lets a revoked holder in to be told so.
	ForMetrics *pki.Credentials

	calls    calls
	warnings *rate.Limiter
	syncer   Syncer
	syncNow  chan chan error       // Each gets the outcome of a Sync, and has room for it.
	lastSync atomic.Pointer[error] // Nil until the first is over.

	mu    sync.Mutex
	stage int // That Credentials are from.
}

// NewServer fails if the CA can't sign.
func NewServer(o Options) (*Server, error) {
	if err := o.Store.noteServed(); err != nil {
		return nil, err
	}
	bundle, stage, err := o.Store.self(pki.Authority)
	if err != nil {
		return nil, err
	}
	credentials, err := bundle.Credentials()
	forMetrics, _ := bundle.Credentials() // It fails just as the first does.
	return &Server{
		Options: o, Credentials: credentials, ForMetrics: forMetrics, warnings: rate.NewLimiter(1, 20), stage: stage,
		syncer: Syncer{Store: o.Store, Brokers: o.Brokers}, syncNow: make(chan chan error),
	}, err
}

// Serve runs on a plain listener until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	_, handler := rpc.NewAuthorityServiceHandler(service{s}, jsoncodec.Option(), connect.WithReadMaxBytes(maxRequest))
	web := &http.Server{
		Handler: withPeer(http.MaxBytesHandler(handler, maxRequest)), ReadTimeout: exchange, WriteTimeout: exchange,
		MaxHeaderBytes: maxRequest, ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
	web.SetKeepAlivesEnabled(false)
	door := tlslisten.Open(listener, tlslisten.Options{Credentials: s.Credentials, TLS: s.Credentials.OpenServerTLS(), Limit: maxConns})
	group, running := errgroup.WithContext(ctx)
	web.BaseContext = func(net.Listener) context.Context { return running }
	group.Go(func() error { // No call uses the file once Serve has returned.
		<-running.Done()
		ending, cancel := context.WithTimeout(context.WithoutCancel(ctx), lockWait)
		defer cancel()
		return errors.Join(door.Close(), web.Shutdown(ending))
	})
	group.Go(func() error {
		for mono.Sleep(running, refreshEvery) == nil {
			s.refresh()
		}
		return nil
	})
	group.Go(func() error {
		s.keepSyncing(running)
		return nil
	})
	group.Go(func() error { return fmt.Errorf("serve %v: %w", door.Addr(), web.Serve(door)) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// refresh renews the server's own certificate, and follows a rotation.
func (s *Server) refresh() {
	s.mu.Lock()
	defer s.mu.Unlock()
	bundle, stage, err := s.Store.self(pki.Authority)
	if err == nil && (stage != s.stage || time.Until(s.Credentials.Certificate().NotAfter) < selfLifetime/2) {
		s.stage, err = stage, s.Credentials.Replace(bundle)
	}
	if err == nil {
		err = s.ForMetrics.Replace(bundle)
	}
	if err != nil {
		s.warn("can't read the CA", "cause", err)
	}
}

func (s *Server) keepSyncing(ctx context.Context) {
	for waiting := []chan error(nil); ctx.Err() == nil; waiting = s.nextWaiting(ctx) {
		err := s.syncer.Sync(ctx)
		switch last := s.lastSync.Swap(&err); {
		case last != nil && (*last == nil) == (err == nil), ctx.Err() != nil:
		case err == nil:
			s.Log.Info("the ledger has every revocation")
		default:
			s.Log.Warn("can't pass revocations to the ledger; trying on", "cause", err)
		}
		for _, done := range waiting {
			done <- err
		}
	}
}

// lastSyncErr returns the outcome of the last Sync, if one is over.
func (s *Server) lastSyncErr() (over bool, err error) {
	if last := s.lastSync.Load(); last != nil {
		return true, *last
	}
	return false, nil
}

// nextWaiting returns once a try is due, with all the calls that wait for one.
func (s *Server) nextWaiting(ctx context.Context) (waiting []chan error) {
	select {
	case <-ctx.Done():
	case done := <-s.syncNow:
		waiting = append(waiting, done)
	case <-time.After(syncEvery):
	}
	for len(waiting) < maxConns {
		select {
		case done := <-s.syncNow:
			waiting = append(waiting, done)
		default:
			return waiting
		}
	}
	return waiting
}

// awaitSync returns the outcome of a Sync that begins after the call.
func (s *Server) awaitSync(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	done := make(chan error, 1)
	select {
	case s.syncNow <- done:
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return errors.New("no broker has answered in time")
	}
}

func (s *Server) warn(message string, args ...any) {
	if s.warnings.Allow() {
		s.Log.Warn(message, args...)
	}
}

type peerKey struct{}

func withPeer(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), peerKey{}, caller{r.RemoteAddr, r.TLS})))
	})
}

type caller struct {
	address string
	tls     *tls.ConnectionState
}

type service struct{ *Server }

func (s service) Enrol(ctx context.Context, r *pb.EnrolRequest) (*pb.EnrolResponse, error) {
	folder, err := s.answer(ctx, enrolCall, r.GetCertificateRequest(), func(key crypto.PublicKey) (pki.Bundle, error) {
		return s.enrol(ctx, r.GetSecret(), r.GetName(), key)
	})
	return &pb.EnrolResponse{Folder: folder}, err
}

func (s service) Renew(ctx context.Context, r *pb.RenewRequest) (*pb.RenewResponse, error) {
	folder, err := s.answer(ctx, renewCall, r.GetCertificateRequest(), func(key crypto.PublicKey) (pki.Bundle, error) {
		chain := ctx.Value(peerKey{}).(caller).tls.PeerCertificates
		if len(chain) == 0 {
			return pki.Bundle{}, refuse("renewal needs a certificate")
		}
		return s.renew(ctx, chain[0], key, r.GetNow())
	})
	return &pb.RenewResponse{Folder: folder, AskAgainMillis: uint32(s.AskEvery.Milliseconds())}, err
}

// answer leaves a line in the log for each certificate that is signed.
func (s service) answer(ctx context.Context, call call, request []byte, do func(crypto.PublicKey) (pki.Bundle, error)) (*pb.Folder, error) {
	from := ctx.Value(peerKey{}).(caller).address
	var b pki.Bundle
	key, err := keyIn(request)
	if err == nil {
		b, err = do(key)
	}
	switch {
	case errors.As(err, new(RefusalError)):
		s.calls[call][refused].Add(1)
		s.warn("refused", "call", callNames[call], "from", from, "cause", err)
		return nil, connect.NewError(connect.CodePermissionDenied, err)
	case errors.Is(err, errNeedsLedger):
		s.calls[call][failed].Add(1)
		return nil, connect.NewError(connect.CodeUnavailable, err)
	case err != nil:
		s.calls[call][failed].Add(1)
		s.warn("failed", "call", callNames[call], "from", from, "cause", err)
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the authority failed; its log says why"))
	case b.Cert == nil:
		s.calls[call][notDue].Add(1)
	default:
		s.calls[call][signed].Add(1)
		s.refresh() // The holder may come straight back with it.
		if certs, err := pki.ParseCertificates(b.Cert); err == nil {
			subject := certs[0].Subject
			subject.Names = nil // They would print its origin in hexadecimal.
			s.Log.Info("signed", "call", callNames[call], "from", from, "subject", subject, "serial", pki.Serial(certs[0]))
		}
	}
	return &pb.Folder{Certificate: b.Cert, Trust: b.CA, Revoked: strings.Fields(string(b.Revoked))}, nil
}

// keyIn takes only P-256, so that no holder can choose a weak key, or one that is costly to check.
func keyIn(der []byte) (crypto.PublicKey, error) {
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil, refuse("certificate_request: %w", err)
	}
	if key, ok := request.PublicKey.(*ecdsa.PublicKey); !ok || key.Curve != elliptic.P256() || request.CheckSignature() != nil {
		return nil, refuse("certificate_request: must be signed with its own ECDSA P-256 key")
	}
	return request.PublicKey, nil
}
