package member_test

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/internal/ledger/member/membertest"
)

func TestALeaderMayNotStopWhileItsFollowersAreCutFromEachOther(t *testing.T) {
	c := membertest.Run(t, "a", "b", "c")
	c.Cut("b", "c")
	c.Await("the cut to be named", func() bool {
		s := c.Status()
		return strings.Contains(fmt.Sprint(s.OKToStop("a")), "can't reach") && strings.Contains(fmt.Sprint(s.Problems()), "can't reach")
	})
	c.Await("either end of it to be allowed to stop", func() bool { return c.Status().OKToStop("b") == nil || c.Status().OKToStop("c") == nil })
	c.Heal()
	c.Await("it to be forgotten", func() bool { return c.Status().OKToStop("a") == nil })
}
