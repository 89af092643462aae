package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"sublet.example/sublet/internal/wire"
)

// acceptPause is the wait after a failed accept, which most often means that the process is out of files.
const acceptPause = 50 * time.Millisecond

// accept serves the broker's port until its listener is closed.
func (s *server) accept(ctx context.Context, api *handoff) error {
	for {
		raw, err := s.opts.Listener.Accept()
		switch {
		case ctx.Err() != nil:
			if err == nil {
				_ = raw.Close()
			}
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept: %w", err)
		case err != nil:
			s.warn("accept failed", "cause", err)
			time.Sleep(acceptPause)
		default:
			if c := s.conns.add(raw); c != nil {
				go s.admit(ctx, c, api)
			} else {
				s.metrics.handshakes.WithLabelValues("crowded").Inc()
			}
		}
	}
}

// admit secures a connection, and passes it to the links or to the API.
func (s *server) admit(ctx context.Context, c *conn, api *handoff) {
	secured, err := s.gate.handshake(ctx, c)
	switch {
	case errors.Is(err, errCrowded):
		s.metrics.handshakes.WithLabelValues("crowded").Inc()
		return
	case err != nil:
		s.metrics.handshakes.WithLabelValues("failed").Inc()
		s.warn("handshake failed", "from", c.RemoteAddr(), "cause", err)
		return
	}
	s.metrics.handshakes.WithLabelValues("done").Inc()
	switch state := secured.ConnectionState(); {
	case !s.conns.identify(c, state.PeerCertificates[0]):
		_ = c.Close()
	case state.NegotiatedProtocol == wire.ALPN:
		go s.serveLink(secured) // On a new stack: the handshake has grown this one, and a link would keep it.
	default:
		api.give(ctx, secured)
	}
}

// handoff is the listener of the API's http.Server. It yields connections whose handshake is done.
type handoff struct {
	address net.Addr
	conns   chan net.Conn
	closed  <-chan struct{}
	close   context.CancelFunc
}

func newHandoff(ctx context.Context, address net.Addr) *handoff {
	ctx, cancel := context.WithCancel(ctx)
	return &handoff{address, make(chan net.Conn), ctx.Done(), cancel}
}

func (h *handoff) give(ctx context.Context, c net.Conn) {
	select {
	case h.conns <- c:
	case <-ctx.Done():
		_ = c.Close()
	}
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handoff) Close() error {
	h.close()
	return nil
}

func (h *handoff) Addr() net.Addr { return h.address }

// serveHTTP serves until ctx ends, and then drops every connection.
func (s *server) serveHTTP(ctx context.Context, l net.Listener, handler http.Handler) error {
	web := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       withConnCaller,
		ErrorLog:          slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
		// Pings free what a peer held when it lost power.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 15 * time.Second},
	}
	context.AfterFunc(ctx, func() { _ = web.Close() })
	if err := web.Serve(l); ctx.Err() == nil {
		return fmt.Errorf("serve %v: %w", l.Addr(), err)
	}
	return nil
}
