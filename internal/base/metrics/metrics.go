// Package metrics serves a process's health and Prometheus metrics: to anyone on loopback, and on any other address
// only to a viewer or an operator, over mutual TLS.
package metrics

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"sublet.example/sublet/internal/base/release"
	"sublet.example/sublet/internal/base/tlslisten"
	"sublet.example/sublet/internal/pki"
)

const maxConns = 32

// Listen opens a host:port. Without credentials it must be on loopback.
func Listen(address string, credentials *pki.Credentials) (net.Listener, error) {
	tcp, err := net.ResolveTCPAddr("tcp", cmp.Or(address, "127.0.0.1:0")) // Package net takes an empty one for every interface.
	if err != nil {
		return nil, err
	}
	if !tcp.IP.IsLoopback() && credentials == nil {
		return nil, fmt.Errorf("%s is not a loopback address, and these metrics are served without a certificate", address)
	}
	listener, err := net.ListenTCP("tcp", tcp)
	if err != nil {
		return nil, err
	}
	if tcp.IP.IsLoopback() {
		return listener, nil
	}
	return secure(listener, credentials), nil
}

func secure(listener net.Listener, credentials *pki.Credentials) net.Listener {
	config := credentials.ServerTLS(pki.Viewer, pki.Operator)
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if credentials.Uninformed.Load() {
			return errors.New("it has not yet heard which certificates are revoked")
		}
		return verify(state)
	}
	return tlslisten.Open(listener, tlslisten.Options{Credentials: credentials, TLS: config, Limit: maxConns})
}

// Certificate says when a process's own certificate expires.
func Certificate(credentials *pki.Credentials) prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "sublet_certificate_expiry_timestamp_seconds", Help: "When this process's certificate expires."}
	return prometheus.NewGaugeFunc(options, func() float64 { return float64(credentials.Certificate().NotAfter.Unix()) })
}

// Serve answers /metrics, /healthz and /readyz until ctx ends. The process is ready while ready, which may be nil,
// returns nil. It is healthy whenever it answers: restarting a broker that has lost its quorum would only do harm.
func Serve(ctx context.Context, listener net.Listener, ready func() error, sources ...prometheus.Collector) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	build := prometheus.GaugeOpts{Name: "sublet_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": release.Version()}}
	registry.MustRegister(prometheus.NewGaugeFunc(build, func() float64 { return 1 }))
	registry.MustRegister(sources...)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if ready != nil {
			if err := ready(); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		fmt.Fprintln(w, "ok")
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 5 * time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve metrics: %w", err)
	}
	return nil
}
