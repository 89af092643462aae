package client

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

func TestAnOpenStreamEndsWhenItsBrokerIsRevoked(t *testing.T) {
	ca := pkitest.New(t)
	broker, scheduler := ca.Credentials(pki.Broker, "b"), ca.Credentials(pki.Scheduler, "s", "default")
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		select {
		case <-r.Context().Done():
		case <-time.After(30 * verifyEvery):
		}
	}))
	config := broker.ServerTLS()
	config.NextProtos = []string{"h2"}
	server.Listener = tls.NewListener(server.Listener, config)
	server.Start()
	defer server.Close()
	reply, err := HTTPClient(scheduler.ClientTLS(), nil).Get("https://" + server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	scheduler.SetRevoked(pki.FromBroker, []string{pki.Serial(broker.Certificate())})
	if _, err := io.ReadAll(reply.Body); err == nil {
		t.Error("the stream went on to its end")
	}
}
