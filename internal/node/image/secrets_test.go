//go:build linux

package image

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"sublet.example/sublet/container"
)

func TestAFailedPullShowsNeitherALoginNorASignedLink(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer bucket.Close()
	sendOn := func(w http.ResponseWriter, q *http.Request) {
		http.Redirect(w, q, bucket.URL+"/layer?Expires=1&Signature=s1gned", http.StatusTemporaryRedirect)
	}
	quote := func(w http.ResponseWriter, q *http.Request) {
		_, password, _ := q.BasicAuth()
		w.WriteHeader(http.StatusForbidden)
		_, _ = fmt.Fprintf(w, `{"errors": [{"code": "DENIED", "message": "%s, which is %s, has run out"}]}`, q.Header.Get("Authorization"), password)
	}
	s, tagged := r.agent(), r.name
	for i, c := range []struct {
		name, part string
		answer     http.HandlerFunc
		says       string
	}{
		{tagged, "/blobs/", sendOn, "/layer: 403"},
		{tagged, "/blobs/", quote, "has run out"},
		{strings.TrimSuffix(tagged, ":1"), "/manifests/", sendOn, "/layer: 403"},
	} {
		r.on(func(w http.ResponseWriter, q *http.Request) bool {
			_, _, known := q.BasicAuth()
			if known && strings.Contains(q.URL.Path, c.part) {
				c.answer(w, q)
				return true
			}
			return false
		})
		_, err := s.Prepare(t.Context(), container.ID(fmt.Sprint("c", i)), &container.Spec{Image: c.name, Login: good})
		text := fmt.Sprint(err)
		if !strings.Contains(text, c.says) || strings.Contains(text, "s1gned") || strings.Contains(text, good.Password) || strings.Contains(text, "bWU6aHVudGVyMg") {
			t.Errorf("case %d: %s", i, text)
		}
	}
}

func TestAPasswordInAnImagesNameIsInNoError(t *testing.T) {
	s, _ := New("no-socket", []string{"registry.example/team/"})
	for _, name := range []string{"ci:Dummy-Pa55@registry.example/app:1", "ci:ab/Dummy-Pa55@registry.example/app"} {
		_, unprepared := s.Prepare(t.Context(), "c", &container.Spec{Image: name})
		for _, err := range []error{s.Allow(name), unprepared} {
			if err == nil || strings.Contains(err.Error(), "Pa55") {
				t.Errorf("%s gives %v", name, err)
			}
		}
	}
}
