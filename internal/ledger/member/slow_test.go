package member_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/raftlog"
)

func TestAMemberThatLagsBehindASlowDiskSaysBoth(t *testing.T) {
	report := func(name string, s raftlog.Standing) member.Report {
		s.Name, s.Term = name, 1
		return member.Report{Peer: raftlog.Peer{Name: name}, Standing: s}
	}
	status := member.Status{
		report("a", raftlog.Standing{Phase: raftlog.Following, SyncTime: 600 * time.Millisecond}),
		report("b", raftlog.Standing{Phase: raftlog.Leading, Applied: 1 << 20}),
	}
	if said := fmt.Sprint(status.Problems()); !strings.Contains(said, "a is not keeping up") || !strings.Contains(said, "a write to the disk of a") {
		t.Errorf("the problems are %s", said)
	}
}
