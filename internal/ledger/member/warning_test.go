package member

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/raftlog"
)

func TestStatusAllowsASecondRestartOnlyOnceBothSurvivorsAreVouchedFor(t *testing.T) {
	for vouched, want := range []string{"DO NOT RESTART ANOTHER MEMBER", "DO NOT RESTART ANOTHER MEMBER", "Either can restart, but not both at once"} {
		status := Status{
			{Peer: Peer{Name: "a"}, Standing: raftlog.Standing{Name: "a", Term: 1, Phase: raftlog.Leading}},
			{Peer: Peer{Name: "b"}, Standing: raftlog.Standing{Name: "b", Term: 1, Phase: raftlog.Following}},
			{Peer: Peer{Name: "c"}, Error: "connection refused"},
		}
		for i := range vouched {
			status[i].Standing.Voucher = new(raftlog.Voucher)
		}
		if problems := status.Problems(); !strings.Contains(problems[len(problems)-1], want) {
			t.Errorf("with %d vouchers: got %q, want %q last", vouched, problems, want)
		}
	}
}

func TestStatusAllowsNoSecondRestartWhileAHolderLacksWhatItVouchesFor(t *testing.T) {
	voucher := raftlog.Pacts{Voucher: &raftlog.Voucher{Term: 1, Last: raftlog.Position{Term: 1, Index: 70}}}
	status := Status{
		{Peer: Peer{Name: "a"}, Standing: raftlog.Standing{Name: "a", Term: 1, Phase: raftlog.Leading, Last: raftlog.Position{Term: 1, Index: 70}, Pacts: voucher}},
		{Peer: Peer{Name: "b"}, Standing: raftlog.Standing{Name: "b", Term: 1, Phase: raftlog.Following, Last: raftlog.Position{Term: 1, Index: 69}, Pacts: voucher}},
		{Peer: Peer{Name: "c"}, Error: "connection refused"},
	}
	if problems := status.Problems(); !strings.Contains(problems[len(problems)-1], "DO NOT RESTART ANOTHER MEMBER") {
		t.Errorf("got %q", problems)
	}
}

func TestStatusNamesTheHungDiskOfALoneMember(t *testing.T) {
	self := Peer{Name: "a"}
	status := Status{{Peer: self, Standing: raftlog.Standing{
		Name: "a", Term: 1, Phase: raftlog.Leading, Seats: []raftlog.Seat{{Peer: self, Voter: true}}, SyncTime: 15 * time.Second,
	}}}
	if problems := status.Problems(); len(problems) != 1 || !strings.Contains(problems[0], "disk of a takes 15s") {
		t.Errorf("got %q", problems)
	}
}

func TestNoMemberIsOKToStopWhileANewcomerIsDead(t *testing.T) {
	seats := []raftlog.Seat{{Peer: Peer{Name: "a"}, Voter: true}, {Peer: Peer{Name: "b"}, Voter: true}, {Peer: Peer{Name: "c"}, Voter: true}, {Peer: Peer{Name: "d"}}}
	var status Status
	for _, seat := range seats {
		status = append(status, Report{Peer: seat.Peer, Standing: raftlog.Standing{
			Name: seat.Peer.Name, Term: 1, Phase: raftlog.Following, Leader: "a", Last: raftlog.Position{Term: 1}, Seats: seats,
		}})
	}
	status[0].Standing.Phase = raftlog.Leading
	if err := status.OKToStop("b"); err != nil {
		t.Errorf("while it answers: %v", err)
	}
	status[3] = Report{Peer: seats[3].Peer, Error: "connection refused"}
	problems := status.Problems()
	if err := status.OKToStop("b"); err == nil || !strings.Contains(problems[len(problems)-1], "DO NOT RESTART") {
		t.Errorf("got %v, and the problems %q", err, problems)
	}
}
