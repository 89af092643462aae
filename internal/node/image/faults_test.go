//go:build linux

package image

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// build returns a registry whose tags all name an image with that command.
func (r *rig) build(version string) func(http.ResponseWriter, *http.Request) bool {
	address, _ := linuxtest.Registry(r.T, oci.ImageConfig{Cmd: []string{version}}, linuxtest.Layer(r.T, linuxtest.Entry{Name: version, Mode: 0o644}))
	registry := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	return func(w http.ResponseWriter, q *http.Request) bool {
		q.URL.Path = strings.Replace(q.URL.Path, "/latest", "/1", 1)
		registry.ServeHTTP(w, q)
		return true
	}
}

func (r *rig) runs(s *Store, id container.ID, version string) {
	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	defer cancel()
	if img, err := s.Prepare(ctx, id, &container.Spec{Image: r.name, Login: good}); err != nil || img.Cmd[0] != version {
		r.Errorf("%s: got %+v, %v; want %s", id, img, err, version)
	}
}

func isBlob(q *http.Request) bool { return strings.Contains(q.URL.Path, "/blobs/") }

func TestAStartAfterAPushNeverRunsTheBuildBefore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	s, first, second := r.agent(), r.build("first"), r.build("second")
	r.name = strings.TrimSuffix(r.name, ":1")
	pulling, resume := make(chan struct{}, 64), make(chan struct{})
	r.on(func(w http.ResponseWriter, q *http.Request) bool {
		if isBlob(q) {
			pulling <- struct{}{}
			<-resume
		}
		return first(w, q)
	})
	var starts sync.WaitGroup
	starts.Go(func() { r.runs(s, "before", "first") })
	<-pulling
	r.on(func(w http.ResponseWriter, q *http.Request) bool { // The first pull still gets its blobs.
		reply := httptest.NewRecorder()
		if second(reply, q); reply.Code == http.StatusNotFound {
			return first(w, q)
		}
		return second(w, q)
	})
	starts.Go(func() { r.runs(s, "during", "second") })
	time.Sleep(200 * time.Millisecond) // So that it waits behind the first.
	close(resume)
	starts.Wait()
	r.runs(s, "confirms", "second")
	r.on(r.build("third"))
	r.runs(s, "just-after", "third")
}

func TestAWithdrawnLoginGetsNoLaterBuild(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	s, first, second, old := r.agent(), r.build("first"), r.build("second"), &container.Login{User: "me", Password: "old"}
	r.on(func(w http.ResponseWriter, q *http.Request) bool {
		if _, password, _ := q.BasicAuth(); password == old.Password {
			q.SetBasicAuth(good.User, good.Password)
		}
		return first(w, q)
	})
	r.expect(s, "valid", old, true)
	s.Shed(t.Context())
	r.on(second)
	r.runs(s, "pulls", "second")
	r.expect(s, "withdrawn", old, false)
}

func TestADownloadThatIsWrongOrStallsIsMadeAgain(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		t.Run(map[bool]string{false: "wrong", true: "stalls"}[stalls], func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			s, sound := r.agent(), r.build("sound")
			s.stallAfter = 5 * time.Second
			var spoilt atomic.Bool
			r.on(func(w http.ResponseWriter, q *http.Request) bool {
				reply := httptest.NewRecorder()
				if sound(reply, q); !isBlob(q) || reply.Code != http.StatusOK || spoilt.Swap(true) {
					return sound(w, q)
				}
				if blob := reply.Body.Bytes(); stalls {
					<-q.Context().Done()
				} else {
					blob[0]++
					_, _ = w.Write(blob)
				}
				return true
			})
			r.runs(s, "a", "sound")
		})
	}
}

func TestContainerdGoingAwayBeforeAPullWritesEndsItSoon(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var stop func()
	r.socket, stop = linuxtest.StoppableContainerd(t)
	r.on(func(http.ResponseWriter, *http.Request) bool { stop(); return false })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := r.agent().Prepare(ctx, "a", &container.Spec{Image: r.name, Login: good}); err == nil || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}

func TestPatienceCountsFromTheFirstFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRetry()
		if time.Sleep(retryFor + time.Second); !r.wait(t.Context()) {
			t.Error("a long pull's first failure was its last")
		}
	})
}

func TestAPodWithIfNotPresentStartsFromTheNodesLatestWhileTheRegistryIsDown(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	s, newer := r.agent(), r.build("newer")
	r.name = strings.TrimSuffix(r.name, ":1")
	r.on(r.build("there"))
	r.runs(s, "pulls", "there")
	start := func(id container.ID, login *container.Login, within time.Duration) string {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		img, err := s.Prepare(ctx, id, &container.Spec{Image: r.name, Login: login, Labels: map[string]string{container.PullLabel: container.PullIfNotPresent}})
		if err != nil {
			return err.Error()
		}
		return img.Cmd[0]
	}
	down := func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	}
	for id, registry := range map[container.ID]func(http.ResponseWriter, *http.Request) bool{
		"down":        down,
		"silent":      func(_ http.ResponseWriter, q *http.Request) bool { <-q.Context().Done(); return true },
		"has-no-blob": func(w http.ResponseWriter, q *http.Request) bool { return isBlob(q) && down(w, q) || newer(w, q) },
	} {
		if r.on(registry); start(id, good, 50*time.Second) != "there" {
			t.Errorf("with a registry that is %s, it did not get the node's build", id)
		}
	}
	if r.on(down); start("stranger", &container.Login{User: "other"}, 2*time.Second) == "there" {
		t.Error("a login that the registry never accepted got a private image")
	}
	if r.on(newer); start("back", good, time.Minute) != "newer" {
		t.Error("with the registry back, it did not get the newest build")
	}
}
