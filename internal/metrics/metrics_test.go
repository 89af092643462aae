package metrics

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestOnlyLoopbackIsServed(t *testing.T) {
	if l, err := Listen(":0"); err == nil {
		l.Close()
		t.Fatal("listened on every address")
	}
}

func TestMetricsAndHealth(t *testing.T) {
	l, err := Listen("127.0.0.1:0")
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
