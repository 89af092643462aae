package explain

import (
	"testing"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestABrokersAccountSaysWhatTheUshersMove(t *testing.T) {
	const why = " On the node, 'sublet explain node' says why."
	for moves, want := range map[host.Ushering]string{
		host.MovesAll:     "Ushers: they bring the waiting threads of services and batch to cores that can run them.",
		host.MovesBatch:   "Ushers: they move only batch's threads, so cores stay spare for the services." + why,
		host.MovesNothing: "Ushers: none work, so cores stay spare for the services." + why,
	} {
		if got := NodeOf(&pb.Node{Ushers: link.Ushering(moves).String()}).Ushers; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if got := NodeOf(&pb.Node{}).Ushers; got != "" {
		t.Errorf("an older broker's account has %q", got)
	}
}
