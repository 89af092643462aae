package member_test

import (
	"strings"
	"testing"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member/membertest"
)

func TestAMemberDoesNotStartBesideOneFromBeforeTheLastRelease(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a", "b", "c")
	c.Kill("c")
	c.Reads = map[string]uint32{"c": ledger.Format4}
	c.Start("c")
	c.Settle()
	c.Kill("a")
	c.Start("a")
	c.Await("it to start, or to say why not", func() bool {
		own := c.Member("a").Standing()
		return own.Started() || strings.Contains(own.Waiting, "c is of a release")
	})
	if c.Member("a").Standing().Started() {
		t.Error("it has started")
	}
}
