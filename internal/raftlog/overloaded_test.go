package raftlog

import (
	"testing"
	"time"
)

func TestAnOverloadedMemberIsHandedTheLeadOnlyByOneThatIsStuck(t *testing.T) {
	for _, c := range []struct {
		overloaded  bool
		leaderTakes time.Duration
		want        advantage
	}{{false, slowCommit, quicker}, {true, slowCommit, noAdvantage}, {true, LateCommit, noAdvantage}, {true, stuckAfter, quicker}} {
		follower := Standing{CommitTime: time.Millisecond, Overloaded: c.overloaded}
		if got := follower.outdoes(Standing{CommitTime: c.leaderTakes, Overloaded: true}); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
