package h2ping

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(conn), nil
}

type connKey struct{}

// The replies have headers and bodies of many frames, which the server's buffer cuts at any byte.
func TestPingsGoBetweenTheFramesOfBusyStreams(t *testing.T) {
	var plain http.Protocols
	plain.SetUnencryptedHTTP2(true)
	header, body := strings.Repeat("~", 40_000), bytes.Repeat([]byte("0123456"), 50_000)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Long", header)
		_, _ = io.Copy(io.Discard, r.Body)
		for part := range bytes.SplitAfterSeq(body, body[:7*5000]) {
			if err := r.Context().Value(connKey{}).(*Conn).Ping(r.Context()); err != nil {
				t.Error(err)
			}
			_, _ = w.Write(part)
		}
	}))
	server.Listener, server.Config.Protocols = listener{server.Listener}, &plain
	server.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) }
	server.Start()
	defer server.Close()
	client := &http.Client{Transport: &http.Transport{Protocols: &plain, MaxConnsPerHost: 1}}
	defer client.CloseIdleConnections()
	var callers sync.WaitGroup
	for range 32 {
		callers.Go(func() {
			reply, err := client.Post(server.URL, "", bytes.NewReader(body))
			if err != nil {
				t.Error(err)
				return
			}
			defer reply.Body.Close()
			if got, err := io.ReadAll(reply.Body); err != nil || !bytes.Equal(got, body) || reply.Header.Get("Long") != header {
				t.Errorf("a reply of %d bytes differs: %v", len(got), err)
			}
		})
	}
	callers.Wait()
}

func TestAPingEndsWithItsContextOrItsConnection(t *testing.T) {
	ours, deaf := net.Pipe()
	defer deaf.Close()
	conn := Wrap(ours)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := conn.Ping(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with no answer: %v", err)
	}
	_ = conn.Close()
	if err := conn.Ping(t.Context()); !errors.Is(err, net.ErrClosed) {
		t.Errorf("once it is closed: %v", err)
	}
}
