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

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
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

// commits reports whether a request makes a checkpoint appear.
func commits(r *http.Request) bool {
	inParts := r.URL.Query().Has("uploadId")
	return store.IsArchive(r.URL.Path) && (r.Method == http.MethodPut && !inParts || r.Method == http.MethodPost && inParts)
}

// attempt begins one, and returns the step that it found. Its save has its own id as the step.
func attempt(t *testing.T, s *store.Store, a store.Attempt, size int) (found string, save func(*store.Store) error, _ error) {
	dir := t.TempDir()
	_, err := s.RestoreCheckpoint(t.Context(), a, dir, os.Getuid(), os.Getgid())
	step, _ := os.ReadFile(filepath.Join(dir, "step"))
	err = errors.Join(err, os.WriteFile(filepath.Join(dir, "step"), []byte(a.ID), 0o600), os.WriteFile(filepath.Join(dir, "model"), make([]byte, size), 0o600))
	return string(step), func(s *store.Store) error { return s.SaveCheckpoint(t.Context(), a, dir, grant.GiB, nil) }, err
}

// survivesALateRequest holds up one request of a save until a later attempt has saved.
func survivesALateRequest(t *testing.T, location, key string, size int, late func(*http.Request) bool) error {
	direct, as := open(t, location), func(id container.ID) store.Attempt { return store.Attempt{Key: key, ID: id} }
	_, save, err := attempt(t, direct, as("cut-off"), size)
	check(t, err)
	overtaken := make(chan error, 1)
	var held atomic.Bool
	saved := save(through(t, location, func(_ http.ResponseWriter, r *http.Request) bool {
		if late(r) && !held.Swap(true) {
			released := direct.ReleaseCheckpoint(t.Context(), as("cut-off")) // It spares the wait for a pulse.
			_, save, err := attempt(t, direct, as("later"), 0)
			overtaken <- errors.Join(released, err, save(direct))
		}
		return false
	}))
	if !held.Load() {
		t.Fatalf("%s: no request was held, and the save gave %v", key, saved)
	}
	found, _, err := attempt(t, direct, as("last"), 0)
	if check(t, <-overtaken, err, direct.ReleaseCheckpoint(t.Context(), as("last"))); found != "later" || saved == nil {
		return fmt.Errorf("%s: the checkpoint is that of %q, and the late save gave: %w", key, found, saved)
	}
	return nil
}

func isFenced(t *testing.T, location string) {
	const inParts = 17 << 20
	for _, size := range []int{0, inParts} {
		for range 2 { // The first finds no checkpoint.
			check(t, survivesALateRequest(t, location, fmt.Sprint("size-", size), size, commits))
		}
	}
	check(t, survivesALateRequest(t, location, "last-part", inParts, func(r *http.Request) bool {
		r.Header.Del("If-None-Match") // As a server that ignores it.
		return r.URL.Query().Get("partNumber") == "2"
	}))
}

func savesWithoutConditions(t *testing.T, location string) {
	for _, code := range []int{http.StatusBadRequest, http.StatusPreconditionFailed, http.StatusNotImplemented} {
		s := through(t, location, func(w http.ResponseWriter, r *http.Request) bool {
			refused := hasCondition(r)
			if refused {
				w.WriteHeader(code)
			}
			return refused
		})
		_, save, err := attempt(t, s, store.Attempt{Key: "plain", ID: container.ID(fmt.Sprint(code))}, 0)
		check(t, err)
		for try := range 2 {
			if save(s) == nil {
				t.Errorf("try %d: no condition met a %d", try, code)
			}
		}
		check(t, save(s))
	}
}

func staysFenced(t *testing.T, location string) {
	looks := func(r *http.Request) bool { return r.Method == http.MethodHead }
	isPart := func(r *http.Request) bool { return r.URL.Query().Has("partNumber") }
	for i, fault := range []struct {
		of            func(*http.Request) bool
		status, times int
		code          string
		size          int
	}{
		{looks, http.StatusServiceUnavailable, 3, "", 0}, // The client tries so often.
		{looks, http.StatusForbidden, 1, "", 0},
		{commits, http.StatusServiceUnavailable, 3, "SlowDown", 0},
		{commits, http.StatusConflict, 3, "ConditionalRequestConflict", 0},
		{commits, http.StatusBadRequest, 3, "RequestTimeout", 0},
		{commits, http.StatusBadRequest, 1, "", 0},
		{commits, http.StatusPreconditionFailed, 1, "", 0},
		{isPart, http.StatusBadRequest, 2, "", 17 << 20},
	} {
		var left atomic.Int64
		s := through(t, location, func(w http.ResponseWriter, r *http.Request) bool {
			if commits(r) && !hasCondition(r) {
				t.Errorf("fault %d: a %d lifted the fence", i, fault.status)
			}
			failed := fault.of(r) && left.Add(-1) >= 0
			if failed {
				if w.WriteHeader(fault.status); fault.code != "" {
					_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", fault.code)
				}
			}
			return failed
		})
		for round := range 2 { // Faults with a save between them don't add up.
			_, save, err := attempt(t, s, store.Attempt{Key: fmt.Sprint("fault-", i), ID: container.ID(fmt.Sprint(round))}, fault.size)
			check(t, err)
			left.Store(int64(fault.times))
			for tries := 0; save(s) != nil; tries++ {
				if tries == fault.times {
					t.Fatalf("fault %d: saves still fail after it", i)
				}
			}
		}
	}
}

func hasCondition(r *http.Request) bool {
	return r.Header.Get("If-Match")+r.Header.Get("If-None-Match") != ""
}

func repeatsNoDelete(t *testing.T, location string) {
	var deletes atomic.Int64
	s := through(t, location, func(w http.ResponseWriter, r *http.Request) bool {
		lost := r.Method == http.MethodDelete && strings.HasSuffix(r.URL.Path, ".busy")
		if lost {
			deletes.Add(1)
			w.WriteHeader(http.StatusGatewayTimeout)
		}
		return lost
	})
	_, save, err := attempt(t, s, store.Attempt{Key: "deleted", ID: "first"}, 0)
	if check(t, err); save(s) == nil || deletes.Load() != 1 {
		t.Errorf("the mark was deleted %d times, with no look at whose it was", deletes.Load())
	}
}
