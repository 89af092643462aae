//go:build linux

package image

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

var good = &container.Login{User: "me", Password: "hunter2"}

// rig is a containerd, and a registry whose requests a test can intercept.
type rig struct {
	*testing.T
	socket, name string
	intercept    atomic.Pointer[func(http.ResponseWriter, *http.Request) (answered bool)]
}

func newRig(t *testing.T) *rig {
	if os.Geteuid() != 0 {
		t.Skip("containerd needs root to unpack an image")
	}
	r := &rig{T: t, socket: linuxtest.Containerd(t)}
	r.on(func(http.ResponseWriter, *http.Request) bool { return false })
	address, _ := linuxtest.Registry(t, oci.ImageConfig{}, linuxtest.Layer(t, linuxtest.Entry{Name: "file", Mode: 0o644}))
	registry := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if !(*r.intercept.Load())(w, q) {
			registry.ServeHTTP(w, q)
		}
	}))
	t.Cleanup(front.Close)
	r.name = front.Listener.Addr().String() + "/job:1"
	return r
}

func (r *rig) on(f func(http.ResponseWriter, *http.Request) bool) { r.intercept.Store(&f) }

// agent is a Store as an agent that has just started has it.
func (r *rig) agent() *Store {
	s, err := New(r.socket, nil)
	if err != nil {
		r.Fatal(err)
	}
	linuxtest.Eventually(r.T, "containerd answers", func() bool { return s.answers(r.Context()) })
	return s
}

func (r *rig) expect(s *Store, id container.ID, login *container.Login, runs bool) {
	r.Helper()
	began := time.Now()
	if _, err := s.Prepare(r.Context(), id, &container.Spec{Image: r.name, Login: login}); (err == nil) != runs || time.Since(began) >= retryFor {
		r.Errorf("%s: got %v after %v", id, err, time.Since(began))
	}
}

func TestAPullOutlastsAFailingRegistry(t *testing.T) {
	for name, fail := range map[string]func(http.ResponseWriter){
		"bad gateway": func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) },
		"rate limit":  func(w http.ResponseWriter) { w.WriteHeader(http.StatusTooManyRequests) },
		"cut off":     func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			var pulls atomic.Int64 // The client makes a few tries of its own within each.
			r.on(func(w http.ResponseWriter, q *http.Request) bool {
				if _, _, loggedIn := q.BasicAuth(); loggedIn && q.Method == http.MethodHead {
					pulls.Add(1)
				}
				failing := strings.Contains(q.URL.Path, "/blobs/") && pulls.Load() == 1
				if failing {
					fail(w)
				}
				return failing
			})
			r.expect(r.agent(), "a", good, true)
		})
	}
}

func TestAPrivateImageOnTheNodeStillNeedsALogin(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	first := r.agent()
	r.expect(first, "pulls", good, true)
	r.expect(first, "none", nil, false)
	r.expect(first, "wrong", &container.Login{User: "me", Password: "guess"}, false)
	restarted := r.agent()
	r.expect(restarted, "none-again", nil, false)
	r.expect(restarted, "asks", good, true)
	r.on(func(w http.ResponseWriter, _ *http.Request) bool { w.WriteHeader(http.StatusForbidden); return true })
	r.expect(restarted, "is-known", good, true)
}

func TestAPublicImageOnTheNodeNeedsNoRegistry(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.on(func(_ http.ResponseWriter, q *http.Request) bool {
		q.SetBasicAuth(good.User, good.Password)
		return false
	})
	r.expect(r.agent(), "pulls", nil, true)
	r.on(func(w http.ResponseWriter, _ *http.Request) bool { w.WriteHeader(http.StatusForbidden); return true })
	r.expect(r.agent(), "restarted", good, true)
}

func TestATaskRunsWhatTheTagLatestNamesNow(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	s, name := r.agent(), strings.TrimSuffix(r.name, ":1")
	for _, version := range []string{"old", "new"} {
		address, _ := linuxtest.Registry(t, oci.ImageConfig{Cmd: []string{version}}, linuxtest.Layer(t, linuxtest.Entry{Name: version, Mode: 0o644}))
		pushed := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
		r.on(func(w http.ResponseWriter, q *http.Request) bool {
			q.URL.Path = strings.Replace(q.URL.Path, "/latest", "/1", 1)
			pushed.ServeHTTP(w, q)
			return true
		})
		if img, err := s.Prepare(t.Context(), container.ID(version), &container.Spec{Image: name, Login: good}); err != nil || img.Cmd[0] != version {
			t.Fatalf("%s: got %+v, %v", version, img, err)
		}
	}
}

func TestRetriesEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, tries := time.Now(), 0
		for r := newRetry(); r.wait(t.Context()); {
			tries++
		}
		if took := time.Since(began); took < retryFor || took > retryFor+longestPause || tries > 30 {
			t.Errorf("%d tries in %v", tries, took)
		}
	})
}
