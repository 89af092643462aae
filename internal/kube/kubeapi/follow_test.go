package kubeapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyAFreshListIsReadFromEtcd(t *testing.T) {
	for age, want := range map[ListAge]string{Fresh: "", Cached: "0"} {
		ctx, cancel := context.WithCancel(t.Context())
		asked := make(chan string, 1)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			select {
			case asked <- r.URL.Query().Get("resourceVersion"):
			default:
			}
			cancel()
			w.WriteHeader(http.StatusServiceUnavailable)
		}))
		config := filepath.Join(t.TempDir(), "kubeconfig")
		text := "{current-context: c, contexts: [{name: c, context: {cluster: c}}], clusters: [{name: c, cluster: {server: '" + server.URL + "'}}]}"
		if err := os.WriteFile(config, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		c, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		c.FollowPods(ctx, Selector{Fields: "spec.nodeName=a"}, age, time.Second, nil)
		if got := <-asked; got != want {
			t.Errorf("it listed at the version %q, want %q", got, want)
		}
		server.Close()
	}
}
