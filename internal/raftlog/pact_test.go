package raftlog_test

import (
	"testing"

	"sublet.example/sublet/internal/ledger/member/membertest"
)

func awaitVouchers(c *membertest.Cluster, a, b string) {
	c.Await("each to vouch for the other", func() bool { return c.Member(a).Standing().Vouches() && c.Member(b).Standing().Vouches() })
}

func TestWithOneMemberDownEitherOtherRestartsOnAnyDisk(t *testing.T) {
	c, w := run(t)
	c.Kill("b")
	old := c.Copy("b")
	c.Start("b")
	c.Settle()
	w.Load()
	c.Kill("c")
	for _, restart := range []struct {
		name    string
		between func()
	}{{"a", func() {}}, {"b", func() {}}, {"b", old}, {"a", func() { c.Wipe("a") }}} {
		w.Write(100)
		c.Settle()
		awaitVouchers(c, "a", "b")
		c.Kill(restart.name)
		restart.between()
		c.Start(restart.name)
	}
	w.Write(100)
	c.Start("c")
	c.Settle()
	c.Kill("a") // The pacts must be over, or b could not use c.
	w.Write(100)
	w.Check()
}

// The voucher says how far the keeper had come, so a holder that lags can't lead it past writes that it lacks.
func TestAPactDoesNotLetALaggingHolderLead(t *testing.T) {
	c, w := run(t)
	leader, others := c.Settle()
	keeper, holder := others[0], others[1]
	c.Cut(holder, leader)
	w.Write(100)
	stall := make(chan struct{})
	c.OnSync(holder, func() { <-stall })
	c.Kill(leader)
	c.Await("a voucher", func() bool { return c.Member(holder).Standing().Voucher != nil })
	c.Kill(keeper)
	close(stall)
	c.Wipe(keeper)
	c.Start(keeper)
	staysUnavailable(t, c, w)
	c.Heal()
	c.Start(leader)
	w.Check()
}

func TestACutThatMovesFromOneMemberToAnotherStopsNothing(t *testing.T) {
	c, w := run(t)
	for _, cut := range [][]string{{"a", "b", "c"}, {"b", "a", "c"}, {"c", "a", "b"}} {
		c.Heal()
		c.Cut(cut[0], cut[1], cut[2])
		w.Write(100)
	}
	c.Heal()
	w.Check()
}

// No disk tells this from a plain restart of the two, so a pact that was kept on them would lose the writes.
func TestTwoMembersThatRestartFromTheTimeOfTheirPactWaitForTheThird(t *testing.T) {
	c, w := run(t)
	c.Kill("c")
	w.Write(1)
	awaitVouchers(c, "a", "b")
	c.Kill("a", "b")
	oldA, oldB := c.Copy("a"), c.Copy("b")
	c.Start(c.Names...)
	c.Settle()
	c.Kill("b")
	w.Write(100)
	c.Kill("a", "c")
	oldA()
	oldB()
	c.Start("a", "b")
	staysUnavailable(t, c, w)
	c.Start("c")
	w.Check()
}
