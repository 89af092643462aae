package bucket_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"sublet.example/sublet/internal/base/store"
)

// through opens a store behind a proxy, which passes a request on unless meet has answered it.
func through(t *testing.T, location string, meet func(w http.ResponseWriter, r *http.Request) (answered bool)) *store.Store {
	bucket, endpoint, _ := strings.Cut(location, "endpoint=")
	server, err := url.Parse(endpoint)
	check(t, err)
	pass := httputil.NewSingleHostReverseProxy(server)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); err == nil && !meet(w, r) {
			pass.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return open(t, bucket+"endpoint="+proxy.URL)
}

// commits reports whether a request makes an archive appear.
func commits(r *http.Request) bool {
	inParts := r.URL.Query().Has("uploadId")
	return strings.HasSuffix(r.URL.Path, ".tar") && (r.Method == http.MethodPut && !inParts || r.Method == http.MethodPost && inParts)
}

// survivesLateRequests holds up the last request of a save until a later attempt has saved.
func survivesLateRequests(t *testing.T, location string) {
	direct := open(t, location)
	for _, size := range []int{0, 17 << 20} {
		key, overtaken := fmt.Sprint("size-", size), make(chan error, 1)
		cutOff := begin(t, direct, key, "cut-off", t.TempDir())
		check(t, os.WriteFile(filepath.Join(cutOff.dir, "model"), make([]byte, size), 0o600))
		var held atomic.Bool
		saved := cutOff.save(t, through(t, location, func(_ http.ResponseWriter, r *http.Request) bool {
			if commits(r) && !held.Swap(true) {
				released := direct.ReleaseCheckpoint(t.Context(), cutOff.Attempt) // It spares the wait for a pulse.
				later, err := tryToBegin(t, direct, key, "later", t.TempDir())
				overtaken <- errors.Join(released, err, later.save(t, direct))
			}
			return false
		}))
		if !held.Load() {
			t.Fatalf("%s: no request was held, and the save gave %v", key, saved)
		}
		check(t, <-overtaken)
		if found := begin(t, direct, key, "last", t.TempDir()).found; found != "later" || !errors.Is(saved, store.ErrSuperseded) {
			t.Errorf("%s: the checkpoint is that of %q, and the late save gave %v", key, found, saved)
		}
	}
}
