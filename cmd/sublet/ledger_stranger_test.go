package main

import (
	"testing"

	"sublet.example/sublet/internal/ledger/member"
)

func TestLedgerRemovesNobodyForAMemberOfAnotherCluster(t *testing.T) {
	r := newLedgerRig(t, "a", "b", "c")
	own, d := r.members, r.newPeer("d")
	r.members = []member.Peer{d}
	r.start("d")
	r.must("found")
	r.members = own
	r.expect(exitBadInput, "another cluster; start it with an empty folder; nothing was changed", "replace", "c", d.String())
	r.must("ok-to-stop", "--wait", "c")
}
