package client

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
)

func TestARefusedHeartbeatIsLogged(t *testing.T) {
	busy := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeResourceExhausted, nil))
	}))
	defer busy.Close()
	var log strings.Builder
	net := newTransport(nil, "default", busy.Client(), slog.New(slog.NewTextHandler(&log, nil)))
	net.ctx = t.Context()
	net.Heartbeat(busy.Listener.Addr().String(), api.Heartbeat{})
	if net.running.Wait(); !strings.Contains(log.String(), "a heartbeat failed") || !strings.Contains(log.String(), "resource_exhausted") {
		t.Errorf("the log has %q", log.String())
	}
}
