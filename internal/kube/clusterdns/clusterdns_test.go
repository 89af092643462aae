package clusterdns

import (
	"net/netip"
	"testing"
)

func TestAPodSearchesTheClustersDomainsAndThenItsMachines(t *testing.T) {
	const machines, rest = "search old.example\nnameserver 127.0.0.53\nsearch corp.example .\noptions edns0\n", "nameserver 10.96.0.10\noptions ndots:5\n"
	for domain, want := range map[string]string{"k.local": "search team.svc.k.local svc.k.local k.local corp.example\n", "": "search corp.example\n"} {
		if got := New([]netip.Addr{netip.MustParseAddr("10.96.0.10")}, domain).ResolvConf("team", machines); got != want+rest {
			t.Errorf("in the domain %q, its resolver is %q", domain, got)
		}
	}
}
