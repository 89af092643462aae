package member_test

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
)

func TestNoMemberMayBeReplacedByAStrangerOrAtAnAddressInTheLog(t *testing.T) {
	a, b, c, d := membertest.Peer("a"), membertest.Peer("b"), membertest.Peer("c"), membertest.Peer("d")
	own := raftlog.Standing{Cluster: 1, Last: raftlog.Position{Index: 5}, Seats: []raftlog.Seat{{Peer: a}, {Peer: b}, {Peer: c}}}
	stranger := raftlog.Standing{Cluster: 2, Last: raftlog.Position{Index: 500}, Seats: []raftlog.Seat{{Peer: d}}}
	for _, story := range []struct {
		want    string
		address string
		is      raftlog.Standing
	}{
		{"<nil>", d.Address, raftlog.Standing{}},
		{"<nil>", c.Address, raftlog.Standing{}},
		{"another cluster", d.Address, stranger},
		{"the address of b", b.Address, raftlog.Standing{}},
	} {
		newcomer := member.Report{Peer: member.Peer{Name: "d", Address: story.address}, Standing: story.is}
		status := member.Status{{Peer: a, Standing: own}, {Peer: b, Standing: own}, {Peer: c, Standing: own}, newcomer}
		if err := status.MayReplace("c", newcomer.Peer, member.Status{newcomer}); !strings.Contains(fmt.Sprint(err), story.want) {
			t.Errorf("got %v, want %s", err, story.want)
		}
	}
}

func TestALeaderRemovesNobodyForASuccessorThatItCouldNotAdd(t *testing.T) {
	c := membertest.Run(t, "a", "b", "c")
	err := c.Client(pki.Operator).RemoveFor(c.Context(), "c", member.Peer{Name: "d", Address: membertest.Peer("b").Address})
	if !strings.Contains(fmt.Sprint(err), "the address of b") || !c.Member("a").Standing().Votes("c") {
		t.Errorf("got %v, and the seats %v", err, c.Member("a").Standing().Seats)
	}
}
