package bucket

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// standIn is an S3 server that needs no network, and so runs in virtual time. It lists two keys to a page.
type standIn struct {
	// front may answer in its place, as a proxy would. It returns nil to pass a request on.
	front func(r *http.Request) *http.Response

	mu      sync.Mutex
	objects map[string][]byte
	parts   map[string][]byte // Of the uploads under way, which send theirs in order.
	written int               // Bytes in the requests that it has taken.
}

func reply(status int, contentType, body string) *http.Response {
	w := httptest.NewRecorder()
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Header().Set("Last-Modified", "Sat, 01 Jan 2000 00:00:00 GMT")
	w.Header().Set("ETag", `"tag"`)
	w.WriteHeader(status)
	_, _ = w.WriteString(body) // A 204 has none.
	return w.Result()
}

func xmlReply(status int, body string) *http.Response { return reply(status, "application/xml", body) }

func refusal(status int, code string) *http.Response {
	return xmlReply(status, "<Error><Code>"+code+"</Code></Error>")
}

func strayNotFound() *http.Response {
	return reply(http.StatusNotFound, "text/plain", "404 page not found")
}

func lists(r *http.Request) bool { return r.URL.Query().Has("list-type") }
func completes(r *http.Request) bool {
	return r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
}

func (s *standIn) RoundTrip(r *http.Request) (*http.Response, error) {
	var body []byte
	if r.Body != nil {
		body, _ = io.ReadAll(r.Body) // It is in memory.
	}
	if r.Body = io.NopCloser(bytes.NewReader(body)); s.front != nil {
		if answer := s.front(r); answer != nil {
			return answer, nil
		}
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return s.serve(r), nil
}

func (s *standIn) serve(r *http.Request) *http.Response {
	s.mu.Lock()
	defer s.mu.Unlock()
	body, _ := io.ReadAll(r.Body)
	key, query := strings.TrimPrefix(r.URL.Path, "/results/"), r.URL.Query()
	object, found := s.objects[key]
	switch {
	case lists(r):
		return s.list(query)
	case query.Has("uploads"):
		s.parts[key] = nil
		return xmlReply(http.StatusOK, "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>")
	case completes(r):
		s.objects[key] = s.parts[key]
		delete(s.parts, key)
		return xmlReply(http.StatusOK, "<CompleteMultipartUploadResult><Bucket>results</Bucket></CompleteMultipartUploadResult>")
	case r.Method == http.MethodPut && query.Has("uploadId"):
		s.parts[key], s.written = append(s.parts[key], body...), s.written+len(body)
	case r.Method == http.MethodPut:
		s.objects[key], s.written = body, s.written+len(body)
	case r.Method == http.MethodDelete && query.Has("uploadId"):
		delete(s.parts, key)
		return xmlReply(http.StatusNoContent, "")
	case r.Method == http.MethodDelete:
		delete(s.objects, key)
		return xmlReply(http.StatusNoContent, "")
	case !found:
		return refusal(http.StatusNotFound, "NoSuchKey")
	default:
		return reply(http.StatusOK, "application/octet-stream", string(object))
	}
	return reply(http.StatusOK, "text/html; charset=UTF-8", "") // As Google does.
}

func (s *standIn) list(query url.Values) *http.Response {
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string
		Contents              []struct{ Key string }
	}
	for _, key := range slices.Sorted(maps.Keys(s.objects)) {
		if !strings.HasPrefix(key, query.Get("prefix")) || key <= query.Get("continuation-token") {
			continue
		}
		if page.IsTruncated = len(page.Contents) == 2; page.IsTruncated {
			break
		}
		page.Contents, page.NextContinuationToken = append(page.Contents, struct{ Key string }{key}), key
	}
	text, _ := xml.Marshal(page) // Its types are plain.
	return xmlReply(http.StatusOK, string(text))
}

// withStandIn runs a test in virtual time.
func withStandIn(t *testing.T, test func(t *testing.T, server *standIn, b store.Bucket)) {
	t.Helper()
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	synctest.Test(t, func(t *testing.T) {
		server := &standIn{objects: map[string][]byte{}, parts: map[string][]byte{}}
		m, err := openS3(&url.URL{Host: "results", RawQuery: "region=a&endpoint=https://store.test"}, server)
		must(t, err)
		test(t, server, watch(m, mostBuffered))
		time.Sleep(time.Hour) // For the calls that were left behind.
	})
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// countAttempt runs an attempt that adds one to the count in its checkpoint. Like a node, it repeats a call that fails.
func countAttempt(t *testing.T, s *store.Store, id container.ID) (count int) {
	a, dir := store.Attempt{Key: "task", ID: id, Lapsed: func() bool { return false }}, ""
	twice := func(call func() error) {
		if call() != nil {
			must(t, call())
		}
	}
	twice(func() error {
		dir = t.TempDir()
		restored, err := s.RestoreCheckpoint(t.Context(), a, "", store.Folder{Path: dir, UID: os.Getuid(), GID: os.Getgid()})
		a.Generation = restored.Generation
		return err
	})
	tally, _ := os.ReadFile(filepath.Join(dir, "count"))
	must(t, os.WriteFile(filepath.Join(dir, "count"), append(tally, 'x'), 0o600))
	twice(func() error { return s.SaveCheckpoint(t.Context(), a, dir, grant.MiB, func() error { return nil }) })
	return len(tally) + 1
}

func TestNoStrayReplyOfAProxyLosesACheckpoint(t *testing.T) {
	for name, stray := range map[string]func() *http.Response{
		"a plain 404":  strayNotFound,
		"an empty 404": func() *http.Response { return reply(http.StatusNotFound, "", "") },
		"a web page":   func() *http.Response { return reply(http.StatusOK, "text/html", "<html><body>Log in</body></html>") },
		"a 502":        func() *http.Response { return reply(http.StatusBadGateway, "text/html", "<html></html>") },
	} {
		for at, reached := 0, true; reached; at++ {
			withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
				// The first attempt finds the archive of an earlier release.
				old, err := os.ReadFile("testdata/0.2.0/v1/checkpoints/task.tar")
				must(t, err)
				server.objects["v1/checkpoints/task.tar"], server.objects["v1/id"] = old, []byte("id")
				s, requests := store.New(b), 0
				must(t, s.SumCheckpoints(t.Context(), func(string, bool) {}))
				server.front = func(*http.Request) *http.Response {
					server.mu.Lock()
					defer server.mu.Unlock()
					if requests++; requests == at+1 {
						return stray()
					}
					return nil
				}
				counts := []int{countAttempt(t, s, "a"), countAttempt(t, s, "b"), countAttempt(t, s, "c")}
				keptOld := slices.ContainsFunc(slices.Collect(maps.Values(server.objects)), func(o []byte) bool { return bytes.Contains(o, []byte("step-7")) })
				if reached = requests > at; !slices.Equal(counts, []int{1, 2, 3}) || !keptOld || string(server.objects["v1/id"]) != "id" {
					t.Errorf("with %s for request %d, it counted %v; the first checkpoint is kept: %v; the id is %s", name, at, counts, keptOld, server.objects["v1/id"])
				}
			})
		}
	}
}

func TestAnObjectIsMissingOnlyIfTheStoreSaysSo(t *testing.T) {
	withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
		server.objects["there"] = []byte("x")
		expect := func(when, name string, missing bool) {
			if _, err := b.Get(t.Context(), name, 0, 0); err == nil || errors.Is(err, fs.ErrNotExist) != missing {
				t.Errorf("%s, reading %q gives %v", when, name, err)
			}
		}
		server.front = func(r *http.Request) *http.Response {
			if lists(r) {
				return nil
			}
			return strayNotFound()
		}
		expect("behind a proxy that strips errors", "the", true)
		expect("behind a proxy that has lost its route for objects", "there", false)
		server.front = func(r *http.Request) *http.Response {
			if lists(r) {
				return nil
			}
			return refusal(http.StatusForbidden, "AccessDenied")
		}
		expect("with s3:ListBucket for a prefix only", "the", true)
		expect("with no s3:GetObject", "there", false)
		server.front = func(*http.Request) *http.Response { return strayNotFound() }
		expect("behind a proxy that has lost every route", "the", false)
		server.front = func(*http.Request) *http.Response { return refusal(http.StatusNotFound, "NoSuchBucket") }
		expect("with no such bucket", "the", false)
	})
}

func TestEachServersWayToAnswerADeleteIsTaken(t *testing.T) {
	for name, c := range map[string]struct {
		answer func() *http.Response
		works  bool
	}{
		"200":           {func() *http.Response { return xmlReply(http.StatusOK, "") }, true},
		"200 with XML":  {func() *http.Response { return xmlReply(http.StatusOK, "<DeleteResult/>") }, true},
		"202":           {func() *http.Response { return xmlReply(http.StatusAccepted, "") }, true},
		"NoSuchKey":     {func() *http.Response { return refusal(http.StatusNotFound, "NoSuchKey") }, true},
		"a bare 404":    {func() *http.Response { return xmlReply(http.StatusNotFound, "") }, true},
		"NoSuchBucket":  {func() *http.Response { return refusal(http.StatusNotFound, "NoSuchBucket") }, false},
		"AccessDenied":  {func() *http.Response { return refusal(http.StatusForbidden, "AccessDenied") }, false},
		"error, in 200": {func() *http.Response { return refusal(http.StatusOK, "InternalError") }, false},
	} {
		withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
			server.front = func(r *http.Request) *http.Response {
				if r.Method == http.MethodDelete {
					return c.answer()
				}
				return nil
			}
			if err := store.New(b).Check(t.Context()); (err == nil) != c.works {
				t.Errorf("%s: the check gives %v", name, err)
			}
		})
	}
}

func TestTheCheckFindsThatListingIsNotAllowed(t *testing.T) {
	withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
		server.front = func(r *http.Request) *http.Response {
			if lists(r) {
				return refusal(http.StatusForbidden, "AccessDenied")
			}
			return nil
		}
		if err := store.New(b).Check(t.Context()); err == nil || !strings.Contains(err.Error(), "s3:ListBucket") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAListingThatIsCutShortIsAnError(t *testing.T) {
	withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
		for _, name := range []string{"d/", "d/a", "d/b", "d/c", "e"} {
			server.objects[name] = nil
		}
		if names, err := b.List(t.Context(), "d"); err != nil || !slices.Equal(names, []string{"a", "b", "c"}) {
			t.Errorf("got %v, %v", names, err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		server.front = func(r *http.Request) *http.Response {
			cancel()
			return server.serve(r)
		}
		if names, err := b.(watched).medium.list(ctx, "d"); err == nil {
			t.Errorf("got %v", names)
		}
	})
}

// putOutput stores outputs of some sizes in one call, and fails unless each byte was taken once.
func putOutput(t *testing.T, server *standIn, b store.Bucket, sizes ...int) error {
	var parts []link.LogPart
	total := 0
	for i, size := range sizes {
		data := bytes.Repeat([]byte{byte(i)}, size)
		parts, total = append(parts, link.LogPart{Output: container.Output{File: fmt.Sprint(i)}, Size: int64(size), Data: bytes.NewReader(data)}), total+size
	}
	if err := store.New(b).PutOutput(t.Context(), "a", "default", parts); err != nil {
		return err
	}
	for i, size := range sizes {
		if got := server.objects[fmt.Sprint("v1/output/a/files/", i)]; !bytes.Equal(got, bytes.Repeat([]byte{byte(i)}, size)) {
			t.Errorf("file %d has %d bytes, not its %d", i, len(got), size)
		}
	}
	if want := total + len(server.objects["v1/id"]) + len(server.objects["v1/output/a/index.json"]); server.written != want {
		t.Errorf("the server took %d bytes for %d", server.written, want)
	}
	return nil
}

func TestASlowCompletionIsAwaited(t *testing.T) {
	for name, c := range map[string]struct {
		takes, spaceEvery time.Duration
		want              error
	}{
		"with white space": {20 * time.Minute, 10 * time.Second, nil},
		"in silence":       {completionSilence, completionSilence, nil},
		"with no end":      {30 * time.Minute, 30 * time.Minute, store.ErrSilent},
	} {
		withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
			server.front = func(r *http.Request) *http.Response {
				if !completes(r) {
					return nil
				}
				body, sent := io.Pipe()
				go func() {
					defer sent.Close()
					for began := time.Now(); time.Since(began) < c.takes; _, _ = sent.Write([]byte(" ")) {
						if mono.Sleep(r.Context(), c.spaceEvery) != nil {
							return
						}
					}
					result := server.serve(r).Body
					defer result.Close()
					_, _ = io.Copy(sent, result)
				}()
				return &http.Response{StatusCode: http.StatusOK, Body: body, ContentLength: -1}
			}
			err := putOutput(t, server, b, partSize+1)
			if synctest.Wait(); !errors.Is(err, c.want) || len(server.parts) > 0 {
				t.Errorf("%s: it gave %v, and left %d uploads", name, err, len(server.parts))
			}
		})
	}
}

func TestOnlyTheRequestThatFailedIsRepeated(t *testing.T) {
	sizes := append(slices.Repeat([]int{100}, 60), 2*partSize+1)
	for name, fault := range map[string]func() *http.Response{
		"SlowDown":      func() *http.Response { return refusal(http.StatusServiceUnavailable, "SlowDown") },
		"429":           func() *http.Response { return reply(http.StatusTooManyRequests, "text/plain", "slow down") },
		"InternalError": func() *http.Response { return refusal(http.StatusInternalServerError, "InternalError") },
		"a plain 404":   strayNotFound,
	} {
		withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
			requests := 0
			server.front = func(*http.Request) *http.Response {
				if requests++; requests%3 == 1 {
					return fault()
				}
				return nil
			}
			server.objects["v1/id"], server.written = []byte("id"), 2
			if err := putOutput(t, server, b, sizes...); err != nil {
				t.Errorf("with %s for every third request: %v", name, err)
			}
		})
	}
}

func TestAnUploadOutlastsThrottlingButNotAStoreThatIsDown(t *testing.T) {
	for code, c := range map[string]struct {
		status      int
		lasts, most time.Duration // Zero for most means that it succeeds.
	}{
		"SlowDown":           {http.StatusServiceUnavailable, 4 * time.Minute, 0},
		"SlowDownWrite":      {http.StatusServiceUnavailable, time.Hour, throttlePatience + 10*time.Second},
		"InternalError":      {http.StatusOK, 5 * time.Second, 0},
		"ServiceUnavailable": {http.StatusServiceUnavailable, time.Hour, store.Silence},
		"AccessDenied":       {http.StatusForbidden, time.Hour, time.Second},
	} {
		withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
			began := time.Now()
			server.front = func(r *http.Request) *http.Response {
				if completes(r) && time.Since(began) < c.lasts {
					return refusal(c.status, code)
				}
				return nil
			}
			err := putOutput(t, server, b, 1, partSize+1)
			if (err == nil) != (c.most == 0) || err != nil && (time.Since(began) > c.most || errors.Is(err, store.ErrSilent)) {
				t.Errorf("%s: it gave %v after %v", code, err, time.Since(began))
			}
		})
	}
}

func TestEveryKindOfRequestOutlastsThrottlingUnlessItsCallerHasADeadline(t *testing.T) {
	withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
		var until time.Time
		server.front = func(*http.Request) *http.Response {
			if time.Now().Before(until) {
				return refusal(http.StatusServiceUnavailable, "SlowDown")
			}
			until = time.Now().Add(3 * time.Minute)
			return nil
		}
		s := store.New(b)
		must(t, s.Check(t.Context()), s.PutOutput(t.Context(), "a", "default", []link.LogPart{{Size: 2, Data: strings.NewReader("42")}}))
		must(t, s.DeleteCheckpoint(t.Context(), "default", "task"))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := s.ReadOutput(ctx, link.LogQuery{ID: "a"}); err == nil || ctx.Err() != nil {
			t.Errorf("a broker's read gave %v, with no time left to ask the node: %v", err, ctx.Err())
		}
	})
}

func TestOneStrayReplyDoesNotFailACheckThatHasADeadline(t *testing.T) {
	withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
		server.front = func(r *http.Request) *http.Response {
			if !lists(r) {
				return nil
			}
			server.front = nil
			return strayNotFound()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		must(t, store.New(b).Check(ctx))
	})
}

func TestNodesShareNoNameThatTheyKeepWriting(t *testing.T) {
	withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
		written := map[string]int{}
		server.front = func(r *http.Request) *http.Response {
			if r.Method == http.MethodPut {
				written[r.URL.Path]++
			}
			return nil
		}
		must(t, store.New(b).Check(t.Context()), store.New(b).Check(t.Context()))
		if slices.Max(slices.Collect(maps.Values(written))) > 1 || len(server.objects) != 1 {
			t.Errorf("they wrote %v, and left %d objects", written, len(server.objects))
		}
	})
}
