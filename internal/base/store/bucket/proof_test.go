package bucket

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/link"
)

func TestNoStraySuccessPassesForAWriteOrAListing(t *testing.T) {
	for name, c := range map[string]struct{ contentType, body, tag string }{
		"a web page":   {"text/html", "<html>Back soon</html>", `"of-the-page"`},
		"plain text":   {"text/plain", "OK", `"of-the-text"`},
		"S3's error":   {"application/xml", "<?xml version='1.0'?>\n<Error><Code>InternalError</Code></Error>", ""},
		"other XML":    {"application/xml", "<status>up</status>", ""},
		"only an 'OK'": {},
	} {
		for _, size := range []int{5, partSize + 1} {
			withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
				requests := 0
				server.front = func(*http.Request) *http.Response {
					if requests++; requests%2 == 0 {
						return nil
					}
					header := http.Header{"Content-Type": {c.contentType}, "Etag": {c.tag}}
					return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader(c.body)), ContentLength: -1}
				}
				if err := b.Put(t.Context(), "d/a", bytes.NewReader(make([]byte, size)), int64(size)); err != nil || len(server.objects["d/a"]) != size {
					t.Errorf("%s: a write gave %v, and stored %d bytes of %d", name, err, len(server.objects["d/a"]), size)
				}
				requests, server.objects = 0, map[string][]byte{"d/a": nil, "d/b": nil, "d/c": nil}
				if names, err := b.List(t.Context(), "d"); err != nil || !slices.Equal(names, []string{"a", "b", "c"}) {
					t.Errorf("%s: a listing gave %v, %v", name, names, err)
				}
			})
		}
	}
}

// ranged answers a read of some range as S3 does.
func ranged(r *http.Request, object []byte, span string) *http.Response {
	w, r := httptest.NewRecorder(), r.Clone(r.Context())
	r.Header.Set("Range", span)
	if http.ServeContent(w, r, "", time.Now(), bytes.NewReader(object)); w.Code == http.StatusRequestedRangeNotSatisfiable {
		return refusal(w.Code, "InvalidRange")
	}
	return w.Result()
}

func TestAReplyToARangeMustBeThatRange(t *testing.T) {
	for span, right := range map[string]bool{"bytes=2-5": true, "bytes=0-3": false, "bytes=2-4": false, "bytes=6-9": false, "": false} {
		withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
			server.front = func(r *http.Request) *http.Response { return ranged(r, []byte("0123456789"), span) }
			body, err := b.Get(t.Context(), "a", 2, 4)
			if err == nil {
				must(t, body.Close())
			}
			if (err == nil) != right {
				t.Errorf("a reply with %q gave %v", span, err)
			}
		})
	}
}

func TestAnOutputThatS3HasCutOrLostIsDamagedAndABrokenConnectionIsNot(t *testing.T) {
	const block, object, index = 1 << 20, "v1/output/a/files/0", "v1/output/a/index.json"
	breaks := func(after int64, with error) func(*standIn) {
		return func(s *standIn) {
			s.front = func(r *http.Request) *http.Response {
				reply := s.serve(r)
				reply.Body = io.NopCloser(io.MultiReader(io.LimitReader(reply.Body, after), iotest.ErrReader(with)))
				return reply
			}
		}
	}
	for name, c := range map[string]struct {
		fault   func(*standIn)
		damaged bool
	}{
		"cut in the range":     {func(s *standIn) { s.objects[object] = s.objects[object][:block+1] }, true},
		"cut before the range": {func(s *standIn) { s.objects[object] = s.objects[object][:1] }, true},
		"gone":                 {func(s *standIn) { delete(s.objects, object) }, true},
		"its index is cut":     {func(s *standIn) { s.objects[index] = s.objects[index][:9] }, true},
		"its index has another size": {func(s *standIn) {
			s.objects[index] = bytes.Replace(s.objects[index], []byte(`"size":2097152`), []byte(`"size":1007152`), 1)
		}, true},
		"connections that break":       {breaks(5, io.ErrUnexpectedEOF), false},
		"connections that end at once": {breaks(0, fmt.Errorf("read: %w", io.EOF)), false},
	} {
		withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
			must(t, putOutput(t, server, b, 2*block))
			server.front = func(r *http.Request) *http.Response {
				if content, found := server.objects[object]; found && strings.HasSuffix(r.URL.Path, object) {
					return ranged(r, content, r.Header.Get("Range"))
				}
				return nil
			}
			c.fault(server)
			_, err := store.New(b).ReadOutput(t.Context(), link.LogQuery{ID: "a", Output: container.Output{File: "0"}, Offset: block})
			if err == nil || errors.Is(err, store.ErrDamaged) != c.damaged {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestThrottlingUsesUpNoPatienceForAFault(t *testing.T) {
	withStandIn(t, func(t *testing.T, server *standIn, b store.Bucket) {
		began, faults := time.Now(), quickTries
		server.front = func(*http.Request) *http.Response {
			if time.Since(began) < time.Minute {
				return refusal(http.StatusServiceUnavailable, "SlowDown")
			}
			if faults--; faults >= 0 {
				return refusal(http.StatusInternalServerError, "InternalError")
			}
			return nil
		}
		must(t, b.Put(t.Context(), "a", strings.NewReader("x"), 1))
	})
}
