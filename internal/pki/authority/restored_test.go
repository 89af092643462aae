package authority

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/pki"
)

// restoredAfterARenewal returns a file that has lost the renewal of its one node, which has called since.
func restoredAfterARenewal(t *testing.T, node pki.Request) *Store {
	s := newStore(t)
	first := leaf(s.Issue(node))
	backup := must(os.ReadFile(s.path))
	renewed := leaf(s.renew(first, someKey(), true))
	check(os.WriteFile(s.path, backup, 0o600))
	must(s.level(nil))
	wantRefusal(t, second(s.renew(renewed, someKey(), false)), "enrol again")
	return s
}

func TestAHolderWhoseRenewalWasLostIsBehind(t *testing.T) {
	node := named(pki.Node, "n")
	s := restoredAfterARenewal(t, node)
	if state := must(s.Holders())[0].State; state != Lagging {
		t.Error("it is listed as", state)
	}
	must(s.Issue(node))
	if state := must(s.Holders())[0].State; state != Good {
		t.Error("after it has enrolled again, it is listed as", state)
	}
}

func TestALostRenewalShowsARestore(t *testing.T) {
	node := named(pki.Node, "n")
	s := restoredAfterARenewal(t, node)
	check(s.update(func(t *tx) error {
		var h holder
		must(t.get(holdersBucket, keyOf(node.Identity), &h))
		h.Certificates[0].Expires = t.now.Add(-time.Hour) // The one in the backup runs out.
		return t.put(holdersBucket, keyOf(node.Identity), h)
	}))
	token := must(s.Invite(anyNode, time.Hour, "ca:1"))
	if must(s.doubt(token.Secret, node.Identity, "key")) == nameIsFree {
		t.Error("the name is taken for free")
	}
}

func TestARevocationEndsAFamilyThatTheFileAndTheLedgerBothLost(t *testing.T) {
	s, ann := newStore(t), named(pki.Operator, "ann")
	server := must(must(s.Issue(named(pki.Broker, "b"))).Credentials())
	must(s.Issue(ann))
	backup := must(os.ReadFile(s.path))
	must(s.Revoke(ann.Identity))
	again := leaf(s.Issue(ann))
	check(os.WriteFile(s.path, backup, 0o600))
	must(s.Revoke(ann.Identity))
	check(s.adopt(nil)) // The ledger was put back too.
	server.SetRevoked(pki.FromBroker, slices.Sorted(slices.Values(must(s.compare(nil)).add)))
	var broken error
	if !server.Revokes(again) {
		broken = errors.New("the later certificate is still good")
	}
	knownbug.Shows(t, "revoke-misses-after-both-restored", "still good", broken)
}
