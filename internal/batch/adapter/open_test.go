package adapter

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

func TestAnAdapterThatCannotReachKubernetesLetsGoOfThePool(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{})
	away := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer away.Close()
	// lead starts a standby, and waits until it has the pool.
	lead := func(patience time.Duration) (a *Adapter, stop func()) {
		logs, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		a, err = New(Options{
			Client:     client.Options{Pool: "default", Brokers: c.Brokers, TLS: c.TLS(pki.Scheduler, "adapter", "default"), Standby: true},
			Kubernetes: apiAt(t, away.URL), Logs: logs, Advertise: netip.MustParseAddrPort(logs.Addr().String()),
			LogsTLS: LogsTLS{ClientCAs: x509.NewCertPool()}, Logger: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Fatal(err)
		}
		a.patience = patience
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- a.Run(ctx) }()
		stop = sync.OnceFunc(func() {
			cancel()
			if err := <-done; err != nil {
				t.Error(err)
			}
		})
		t.Cleanup(stop)
		awaitTerm(t, a)
		return a, stop
	}
	first, _ := lead(time.Second)
	_, stopSecond := lead(time.Hour)
	stopSecond()
	awaitTerm(t, first) // With no standby, the containers need its heartbeats.
}

func awaitTerm(t *testing.T, a *Adapter) {
	t.Helper()
	for began, leads := time.Now(), false; !leads; time.Sleep(20 * time.Millisecond) {
		if a.client.Do(func(mono.Time, *session.Core) { leads = a.term != nil }); !leads && time.Since(began) > 2*time.Minute {
			t.Fatal("the adapter did not get the pool")
		}
	}
}
