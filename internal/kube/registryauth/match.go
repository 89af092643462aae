// Package registryauth finds an image's login as a kubelet does: in a pull secret, or from a credential provider.
package registryauth

import (
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/distribution/reference"
)

// Best returns the entry of the most specific pattern that matches an image: the longest path, and then no wildcard.
func Best[V any](byPattern map[string]V, image reference.Named) (entry V, found bool) {
	patterns := slices.SortedFunc(maps.Keys(byPattern), func(a, b string) int { return strings.Compare(bare(b)+" "+b, bare(a)+" "+a) })
	if i := slices.IndexFunc(patterns, func(pattern string) bool { return matches(pattern, image) }); i >= 0 {
		return byPattern[patterns[i]], true
	}
	return entry, false
}

func bare(pattern string) string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(pattern, "https://"), "http://"), "/")
}

// matches reports whether a pattern, such as *.azurecr.io or https://index.docker.io/v1/, is for an image. A wildcard
// stands for no more than one part of the host's name.
func matches(pattern string, image reference.Named) bool {
	host, within, _ := strings.Cut(bare(pattern), "/")
	if host == "index.docker.io" {
		host = "docker.io"
	}
	want, got := url.URL{Host: host}, url.URL{Host: reference.Domain(image)}
	asPath := strings.NewReplacer(".", "/").Replace
	same, _ := path.Match(asPath(want.Hostname()), asPath(got.Hostname())) // A malformed pattern matches nothing.
	return same && want.Port() == got.Port() &&
		(slices.Contains([]string{"", "v1", "v2"}, within) || strings.HasPrefix(reference.Path(image)+"/", within+"/"))
}
