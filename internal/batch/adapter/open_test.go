package adapter

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/pki"
)

func TestAnAdapterThatCannotReachKubernetesLetsGoOfThePool(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{})
	away := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer away.Close()
	logs, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	a, err := New(Options{
		Client:     client.Options{Pool: "default", Brokers: c.Brokers, TLS: c.TLS(pki.Scheduler, "adapter", "default"), Standby: true},
		Kubernetes: apiAt(t, away.URL), Logs: logs, Advertise: netip.MustParseAddrPort(logs.Addr().String()),
		LogsTLS: LogsTLS{ClientCAs: x509.NewCertPool()}, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- a.Run(ctx) }()
	var broken error
	for began := time.Now(); broken == nil && time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		overview, _ := c.Ledger.Overview(ctx)
		if len(overview.Pools) > 0 && overview.Pools[0].Alive && time.Since(began) > 10*time.Second {
			broken = errors.New("it holds the pool without the API server")
		}
	}
	stop()
	if err := <-done; err != nil {
		t.Error(err)
	}
	knownbug.Shows(t, "kube-no-api", "holds the pool", broken)
}
