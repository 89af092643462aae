package client

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/client/session"
)

// firstAsked runs a client whose last broker is a live one, and returns how long it takes to ask that one for a session.
func firstAsked(t *testing.T, before []string, dial DialFunc) time.Duration {
	t.Helper()
	asked := make(chan struct{}, 1)
	live := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.WriteHeader(http.StatusServiceUnavailable); strings.Contains(r.URL.Path, "OpenSession") {
			raise(asked)
		}
	}))
	live.EnableHTTP2 = true
	live.StartTLS()
	defer live.Close()
	c, err := New(Options{
		Pool: "default", Brokers: append(before, live.Listener.Addr().String()), Dial: dial,
		TLS: live.Client().Transport.(*http.Transport).TLSClientConfig, Logger: slog.New(slog.DiscardHandler),
	}, session.Handler(nil))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	began, ended := time.Now(), make(chan struct{})
	go func() { _ = c.Run(ctx); close(ended) }()
	defer func() { cancel(); <-ended }()
	select {
	case <-asked:
	case <-ctx.Done():
		t.Fatal("the live broker was never asked")
	}
	return time.Since(began)
}

func TestASessionDoesNotWaitOutASilentBroker(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0") // It never accepts, so no handshake ends.
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	if took := firstAsked(t, []string{silent.Addr().String()}, nil); took > 8*time.Second {
		t.Errorf("the next broker was asked after %v, which is the whole wait for an answer", took)
	}
}

func TestASessionIsAskedForOverANetworkThatConnectsSlowly(t *testing.T) {
	t.Parallel()
	firstAsked(t, nil, func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(2 * connectWithin)
		return new(net.Dialer).DialContext(ctx, network, address)
	})
}
