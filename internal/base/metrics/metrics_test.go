package metrics

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

func TestWithNoCertificateOnlyLoopbackIsServed(t *testing.T) {
	if l, err := Listen(":0", nil); err == nil {
		l.Close()
		t.Fatal("listened on every address")
	}
}

func TestOffLoopbackOnlyViewersAndOperatorsMayScrape(t *testing.T) {
	ca := pkitest.New(t)
	l, err := Listen("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = Serve(t.Context(), secure(l, ca.Credentials(pki.Node, "n")), nil) }()
	for role, allowed := range map[pki.Role]bool{pki.Viewer: true, pki.Operator: true, pki.Node: false, "": false} {
		config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: pki.MetricsHost} // As Prometheus checks it.
		config.RootCAs.AppendCertsFromPEM(ca.PEM())
		if role != "" {
			config.GetClientCertificate = ca.Credentials(role, "scraper").ClientTLS().GetClientCertificate
		}
		reply, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config}}).Get("https://" + l.Addr().String() + "/metrics")
		if err == nil {
			reply.Body.Close()
		}
		if (err == nil) != allowed {
			t.Errorf("%q: %v", role, err)
		}
	}
}

func TestMetricsAndHealth(t *testing.T) {
	l, err := Listen("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	gauge := prometheus.NewGauge(prometheus.GaugeOpts{Name: "answer"})
	gauge.Set(42)
	go func() { _ = Serve(t.Context(), l, func() error { return errors.New("no quorum") }, gauge) }()
	for path, want := range map[string]string{"/metrics": "200 OK: .*answer 42", "/healthz": "200 OK: .*ok", "/readyz": "503 Service Unavailable: .*no quorum"} {
		reply, err := http.Get("http://" + l.Addr().String() + path)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		status, text, _ := strings.Cut(want, ": .*")
		if reply.Status != status || !strings.Contains(string(body), text) {
			t.Errorf("%s: got %s, %.200s; want %s", path, reply.Status, body, want)
		}
	}
}

func TestAnEmptyAddressStaysOnLoopback(t *testing.T) {
	l, err := Listen("", pkitest.New(t).Credentials(pki.Broker, "b"))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if !l.Addr().(*net.TCPAddr).IP.IsLoopback() {
		t.Errorf("it listens on %v", l.Addr())
	}
}
