package authority

import (
	"slices"
	"testing"

	"sublet.example/sublet/internal/pki"
)

func TestANodeThatIsAllowedAPoolGetsANewCertificateOnce(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	node := enrolled(t, s, serving(t, s), named(pki.Node, "n"))
	must(0, s.AllowPools([]string{"n"}, []string{"web", "database"}))
	for _, want := range []bool{true, false} {
		if renewed, _, err := Renew(t.Context(), node, false); err != nil || renewed != want {
			t.Errorf("renewed %v, want %v: %v", renewed, want, err)
		}
	}
	if got := slices.Sorted(slices.Values(node.Identity().Pools)); !slices.Equal(got, []string{"database", "default", "web"}) {
		t.Errorf("got the pools %v", got)
	}
}
