package authority

import (
	"bytes"
	"os"
	"testing"

	"sublet.example/sublet/internal/pki"
)

func TestARefusedRenewalWritesNothing(t *testing.T) {
	s, fired := newStore(t), named(pki.Operator, "fired")
	cert := leaf(s.Issue(fired))
	must(s.Revoke(fired.Identity))
	before := must(os.ReadFile(s.path))
	wantRefusal(t, second(s.ask(cert, someKey(), false)), "revoked")
	if !bytes.Equal(before, must(os.ReadFile(s.path))) {
		t.Error("the file has changed")
	}
}
