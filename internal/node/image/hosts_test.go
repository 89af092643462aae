//go:build linux

package image

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/sandbox"
)

// withHosts is an agent that has a hosts.toml for one registry.
func (r *rig) withHosts(registry, text string) *Store {
	s, dir := r.agent(), r.TempDir()
	s.Hosts, dir = Hosts(dir), filepath.Join(dir, registry)
	if err := errors.Join(os.Mkdir(dir, 0o755), os.WriteFile(filepath.Join(dir, "hosts.toml"), []byte(text), 0o644)); err != nil {
		r.Fatal(err)
	}
	return s
}

func TestAnImageComesFromItsRegistrysMirrorOverPlainHTTP(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	mirror := filepath.Dir(r.name)
	r.on(func(_ http.ResponseWriter, q *http.Request) bool {
		q.SetBasicAuth(good.User, good.Password) // The mirror has a login of its own.
		return false
	})
	empty := httptest.NewServer(http.NotFoundHandler())
	defer empty.Close()
	registry := empty.Listener.Addr().String()
	r.name = registry + "/job:1"
	r.expect(r.agent(), "direct", nil, false)
	r.expect(r.withHosts(registry, fmt.Sprintf("[host.%q]\n", "http://"+mirror)), "mirrored", nil, true)
}

func TestAMirrorThatFailsIsPassedOverAndNeverGetsTheLogin(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var asked atomic.Bool
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		asked.Store(true)
		if q.Header.Get("Authorization") != "" {
			t.Error("the mirror got a login")
		}
		w.Header().Set("WWW-Authenticate", `Basic realm="mirror"`)
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer mirror.Close()
	r.expect(r.withHosts(filepath.Dir(r.name), fmt.Sprintf("[host.%q]\n", mirror.URL)), "a", good, true)
	if !asked.Load() {
		t.Error("the mirror was not asked")
	}
}

func TestABadHostsFileIsTheNodesFaultAndNoMirrorIsSkippedInSilence(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	registry := filepath.Dir(r.name)
	s := r.withHosts(registry, `[host."http://127.0.0.1:1"`)
	_, err := s.Prepare(t.Context(), "a", &container.Spec{Image: r.name, Login: good})
	if !sandbox.IsNodeFault(err) {
		t.Errorf("the pull gave %v", err)
	}
	for _, err := range []error{err, s.Hosts.Check(t.Context())} {
		if err == nil || !strings.Contains(err.Error(), "the hosts.toml of "+registry) {
			t.Errorf("got %v", err)
		}
	}
}

func TestARegistryThatSpeaksPlainHTTPSaysWhatToSet(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	registry := filepath.Dir(r.name)
	s := r.withHosts(registry, fmt.Sprintf("server = %q\n", "https://"+registry)) // As is the default, but for loopback.
	if _, err := s.Prepare(t.Context(), "a", &container.Spec{Image: r.name, Login: good}); err == nil || !strings.Contains(container.Clip(err.Error()), "--registry-hosts") {
		t.Errorf("got %v", err)
	}
}

func TestAMirrorsRefusalDoesNotMakeAnOutageOfTheRegistryFinal(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		part   string
		mirror int
		fail   func(http.ResponseWriter)
	}{
		"closed connections":    {"/manifests/", http.StatusNotFound, func(http.ResponseWriter) { panic(http.ErrAbortHandler) }},
		"a mirror that forbids": {"/manifests/", http.StatusForbidden, func(http.ResponseWriter) { panic(http.ErrAbortHandler) }},
		"no blobs":              {"/blobs/", http.StatusNotFound, func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			var tries atomic.Int64
			mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
				if q.Method == http.MethodHead && strings.HasSuffix(q.URL.Path, "/manifests/1") {
					tries.Add(1)
				}
				w.WriteHeader(c.mirror)
			}))
			defer mirror.Close()
			r.on(func(w http.ResponseWriter, q *http.Request) bool {
				down := tries.Load() == 1 && strings.Contains(q.URL.Path, c.part)
				if down {
					c.fail(w)
				}
				return down
			})
			s := r.withHosts(filepath.Dir(r.name), fmt.Sprintf("[host.%q]\n", mirror.URL))
			r.expect(s, "a", good, true)
			r.expect(s, "refused-by-both", nil, false)
		})
	}
}
