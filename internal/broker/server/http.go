package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"sublet.example/sublet/internal/base/tlslisten"
	"sublet.example/sublet/internal/link/wire"
)

// openPort passes links to their goroutines, and leaves the rest for the API to accept.
func (s *server) openPort() *tlslisten.Port {
	config := s.opts.Credentials.ServerTLS()
	config.NextProtos = []string{"h2", "http/1.1"}
	return tlslisten.Open(s.opts.Listener, tlslisten.Options{
		Credentials: s.opts.Credentials, TLS: config, Limit: s.opts.MaxLinks + SpareConns, Line: s.overload.line, Observe: s.observeHandshake,
		Divert: func(conn *tls.Conn) bool {
			isLink := conn.ConnectionState().NegotiatedProtocol == wire.ALPN
			if isLink {
				go s.serveLink(conn)
			}
			return isLink
		},
	})
}

func (s *server) observeHandshake(from net.Addr, err error) {
	switch {
	case errors.Is(err, tlslisten.ErrCrowded):
		s.metrics.handshakes.WithLabelValues("crowded").Inc()
	case errors.Is(err, tlslisten.ErrDeferred):
		s.metrics.handshakes.WithLabelValues("deferred").Inc()
	case err != nil:
		s.metrics.handshakes.WithLabelValues("failed").Inc()
		s.warn("handshake failed", "from", from, "cause", err)
	default:
		s.metrics.handshakes.WithLabelValues("done").Inc()
	}
}

// serveHTTP serves until ctx ends, and then drops every connection. A call ends with its connection and not with ctx,
// which would answer it "canceled": a code on which no client tries another broker.
func (s *server) serveHTTP(ctx context.Context, l net.Listener, handler http.Handler) error {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	web := &http.Server{
		Protocols:         &protocols,
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ConnContext:       withConnCaller,
		ErrorLog:          slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
		// Pings free what a peer held when it lost power.
		// A stream that waits for its pool's turn must leave its connection room for heartbeats.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 15 * time.Second, MaxReceiveBufferPerStream: 1 << 20, MaxReceiveBufferPerConnection: 4<<20 - 1},
	}
	context.AfterFunc(ctx, func() { _ = web.Close() })
	if err := web.Serve(l); ctx.Err() == nil {
		return fmt.Errorf("serve %v: %w", l.Addr(), err)
	}
	return nil
}
