// Package member runs the ledger on a replicated log, and is how brokers and operators reach it.
//
// A [Member] is one of the one, three or five processes that hold the ledger. A [Client] finds their leader, whether or
// not its own process is among them. Both speak mutual TLS on the members' own port.
package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/base/tlslisten"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/proto/fastproto"
	"sublet.example/sublet/proto/sublet/ledger/v1/ledgerv1connect"
)

// MaxConns bounds a member's sockets. Each broker has two at most, and each other member a few.
const MaxConns = 512

const (
	maxRequest   = 16 << 20 // Bytes, and so the largest entry.
	maxProposals = 4096     // In flight on the leader. Beyond that, batches wait at their brokers.
	// gather covers the spread of the batches that one round of a scheduler's requests makes on different brokers.
	gather = time.Millisecond
)

// Peer is a member's name and address. Its text form is NAME=HOST:PORT.
type Peer = raftlog.Peer

// Options are a member's settings and its seams.
type Options = raftlog.Options

// Member is one running member of the ledger.
type Member struct {
	log       *raftlog.Log
	state     *state
	server    *http.Server
	port      *tlslisten.Port
	proposals chan struct{} // A semaphore.
	closing   chan struct{} // Operators' commands take turns.
	appliedIn atomic.Uint64 // A term in which it has applied all that earlier leaders committed.

	oldBrokerCalled atomic.Pointer[time.Time] // When a broker of an older release last proposed, if one has.
}

// Start checks the data folder and starts a member on a plain TCP listener, which it closes when it is closed or
// fails to start. It does not wait for the other members, nor for a cluster to be founded.
func Start(listener net.Listener, options Options) (*Member, error) {
	options = options.WithDefaults()
	options.Reads, options.LeastReads, options.Gather = cmp.Or(options.Reads, ledger.Format), oldestPeer, gather
	if id := options.Credentials.Identity(); id.Role != pki.Broker {
		return nil, errors.Join(fmt.Errorf("a member needs a broker's certificate, and this is that of %v", id), listener.Close())
	}
	revoked, err := loadRevocations(options)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	m := &Member{state: &state{revoked: revoked.follow}, proposals: make(chan struct{}, maxProposals), closing: make(chan struct{}, 1)}
	if m.log, err = raftlog.Open(options, m.state); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	m.server = &http.Server{
		Handler:           m.routes(),
		Protocols:         onlyHTTP2(),
		HTTP2:             http2Config(),
		ReadHeaderTimeout: 5 * time.Second,
		ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	config := options.Credentials.ServerTLS(pki.Broker, pki.Operator, pki.Viewer)
	config.NextProtos = []string{raftlog.ALPN, "h2"}
	m.port = tlslisten.Open(listener, tlslisten.Options{Credentials: options.Credentials, TLS: config, Limit: MaxConns, Divert: m.divert})
	go func() { m.log.Stop(fmt.Errorf("the ledger's listener: %w", m.server.Serve(m.port))) }()
	go m.keepUpgrading()
	return m, nil
}

// SetOverloaded is as in [raftlog.Log.SetOverloaded].
func (m *Member) SetOverloaded(is bool) { m.log.SetOverloaded(is) }

func (m *Member) divert(conn *tls.Conn) bool {
	isRaft := conn.ConnectionState().NegotiatedProtocol == raftlog.ALPN
	if isRaft {
		go m.log.Serve(conn)
	}
	return isRaft
}

func onlyHTTP2() *http.Protocols {
	var p http.Protocols
	p.SetHTTP2(true)
	return &p
}

// http2Config pings, so that a connection to a frozen or cut-off peer is dropped and not left to TCP's timers.
func http2Config() *http.HTTP2Config {
	return &http.HTTP2Config{MaxConcurrentStreams: maxProposals, SendPingTimeout: 1500 * time.Millisecond, PingTimeout: 2 * time.Second}
}

func (m *Member) routes() http.Handler {
	mux := http.NewServeMux()
	options := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequest), connect.WithCodec(fastproto.Codec{}), connect.WithCompression("gzip", nil, nil))
	only := func(roles ...pki.Role) func(string, http.Handler) {
		return func(path string, handler http.Handler) { mux.Handle(path, m.allow(handler, roles)) }
	}
	only(pki.Broker)(ledgerv1connect.NewLedgerServiceHandler(service{m}, options))
	only(pki.Broker, pki.Operator, pki.Viewer)(ledgerv1connect.NewStatusServiceHandler(service{m}, options))
	only(pki.Operator)(ledgerv1connect.NewAdminServiceHandler(admin{m}, options))
	return mux
}

func (m *Member) allow(next http.Handler, roles []pki.Role) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if peer, err := pki.Peer(r.TLS); err != nil || !slices.Contains(roles, peer.Role) {
			reason := fmt.Errorf("this call needs a certificate with one of the roles %v, not that of %v", roles, peer)
			_ = refusals.Write(w, r, connect.NewError(connect.CodePermissionDenied, reason))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Log returns the replicated log beneath the member.
func (m *Member) Log() *raftlog.Log { return m.log }

// Standing returns what the member knows of itself. It never waits.
func (m *Member) Standing() raftlog.Standing { return m.log.Standing() }

// Leads reports whether the member believes that it leads.
func (m *Member) Leads() bool { return m.log.Lead() != 0 }

// Done is closed when the member has stopped: its disk failed, it was removed, or it was closed.
func (m *Member) Done() <-chan struct{} { return m.log.Done() }

// Err returns why the member stopped, or nil.
func (m *Member) Err() error { return m.log.Err() }

// Close stops the member at once, as a crash would. If it led, the others elect a leader within moments.
func (m *Member) Close() error {
	m.log.Stop(raftlog.ErrClosed)
	_ = m.port.Close() // The server may not have begun to serve it.
	return errors.Join(m.server.Close(), m.log.Close())
}

// Wait runs until ctx ends or the member stops by itself, and closes it.
func (m *Member) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return m.Close()
	case <-m.Done():
		return errors.Join(m.Err(), m.Close())
	}
}
