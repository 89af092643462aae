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
	// refreshEvery is how soon the server follows a step of a rotation, and publishEvery how soon the two lists of
	// revoked serials are levelled.
	refreshEvery = time.Second
	publishEvery = 5 * time.Second
	// markWait is how long an enrolment or a renewal waits for a ledger that was there at the last try.
	markWait = 2 * time.Second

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

	calls      calls
	warnings   *rate.Limiter
	hurries    *rate.Limiter   // Of marks for tokens with no name. A whole fleet may enrol at once, and every agent is sent each mark.
	published  atomic.Bool     // The last Publish succeeded.
	publishNow chan chan error // Each gets the outcome of a Publish, and has room for it.

	mu    sync.Mutex
	stage int // That Credentials are from.
}

// NewServer fails if the CA can't sign.
func NewServer(o Options) (*Server, error) {
	bundle, stage, err := o.Store.self(pki.Authority)
	if err != nil {
		return nil, err
	}
	if err := o.Store.noteServed(); err != nil {
		return nil, err
	}
	credentials, err := bundle.Credentials()
	forMetrics, _ := bundle.Credentials() // It fails just as the first does.
	return &Server{
		Options: o, Credentials: credentials, ForMetrics: forMetrics, warnings: rate.NewLimiter(1, 20), publishNow: make(chan chan error), stage: stage,
		hurries: rate.NewLimiter(rate.Every(publishEvery), 1),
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
	context.AfterFunc(running, func() { _ = door.Close() })
	group.Go(func() error {
		for mono.Sleep(running, refreshEvery) == nil {
			s.refresh()
		}
		return nil
	})
	group.Go(func() error {
		s.keepPublishing(running)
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

func (s *Server) keepPublishing(ctx context.Context) {
	publisher := Publisher{Store: s.Store, Brokers: s.Brokers}
	var waiting []chan error
	for first := true; ; first = false {
		err := publisher.Publish(ctx)
		switch was := s.published.Swap(err == nil); {
		case err == nil && !was:
			s.Log.Info("the ledger has every revocation")
		case err != nil && (was || first) && ctx.Err() == nil:
			s.Log.Warn("can't pass revocations to the ledger; trying on", "cause", err)
		}
		s.Store.asking.Store(false)
		for _, done := range waiting {
			done <- err
		}
		if waiting = s.nextWaiting(ctx); ctx.Err() != nil {
			return
		}
	}
}

// nextWaiting returns once a try is due, with all the calls that wait for one.
func (s *Server) nextWaiting(ctx context.Context) (waiting []chan error) {
	select {
	case <-ctx.Done():
	case done := <-s.publishNow:
		waiting = append(waiting, done)
	case <-time.After(publishEvery):
	}
	for len(waiting) < maxConns {
		select {
		case done := <-s.publishNow:
			waiting = append(waiting, done)
		default:
			return waiting
		}
	}
	return waiting
}

// awaitPublish waits for a try that begins after the call, or for markWait, and reports whether one succeeded.
func (s *Server) awaitPublish(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, markWait)
	defer cancel()
	done := make(chan error, 1)
	select {
	case s.publishNow <- done:
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err == nil
	case <-ctx.Done():
		return false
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
	var d doubt
	folder, err := s.answer(ctx, enrolCall, r.GetCertificateRequest(), func(key crypto.PublicKey) (_ pki.Bundle, err error) {
		node := pki.Identity{Role: pki.Node, Name: r.GetName()}
		if d, err = s.Store.doubt(r.GetSecret(), node, digestKey(key)); d == nameMayBeTaken {
			err = s.checkUnused(ctx, node, ctx.Value(peerKey{}).(caller).tls.PeerCertificates)
		}
		if err != nil {
			return pki.Bundle{}, err
		}
		return s.Store.enrol(r.GetSecret(), r.GetName(), key)
	})
	if err == nil && s.published.Load() && s.Store.owesMark() && (d == hasName || s.hurries.Allow()) {
		s.awaitPublish(ctx)
	}
	return &pb.EnrolResponse{Folder: folder}, err
}

func (s service) Renew(ctx context.Context, r *pb.RenewRequest) (*pb.RenewResponse, error) {
	folder, err := s.answer(ctx, renewCall, r.GetCertificateRequest(), func(key crypto.PublicKey) (pki.Bundle, error) {
		chain := ctx.Value(peerKey{}).(caller).tls.PeerCertificates
		if len(chain) == 0 {
			return pki.Bundle{}, refuse("renewal needs a certificate")
		}
		return s.Store.answerRenewal(chain[0], key, r.GetNow(), func() bool { return s.published.Load() && s.awaitPublish(ctx) })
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
	case errors.Is(err, errUnchecked), errors.Is(err, errNameUnchecked):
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
			s.Log.Info("signed", "call", callNames[call], "from", from, "subject", certs[0].Subject, "serial", pki.Serial(certs[0]))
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
