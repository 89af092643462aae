package authority

import (
	"path/filepath"
	"slices"
	"testing"

	"sublet.example/sublet/internal/pki"
)

func TestATokenAndAnIdentityOf010OpenWhole(t *testing.T) {
	withSample(t, "0.1.0", func(t *testing.T, s sample) {
		folder, token := filepath.Join(s.dir, "identity"), must(ParseToken(string(s.read("token"))))
		cas := must(pki.ParseCertificates(must(pki.ReadBundle(folder)).CA))
		if len(cas) != 2 || pinOf(cas[0]) != token.Pin || token.Address != "ca.test:7402" {
			t.Errorf("the token is for %s and %v, beside %d CAs", token.Address, token.Pin, len(cas))
		}
		held := must(pki.Load(folder))
		who := held.Identity()
		if who.Role != pki.Scheduler || who.Name != "s" || !slices.Equal(who.Pools, []string{"p", "q"}) || held.Certificate().VerifyHostname("s.test") != nil {
			t.Errorf("the identity is %+v, for %v", who, held.Certificate().DNSNames)
		}
	})
}
