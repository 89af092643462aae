package raftlog_test

import (
	"slices"
	"testing"

	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
)

func TestADiskFromBeforeAReplacementVotesForTheNewMember(t *testing.T) {
	c, w := run(t)
	operator := c.Client(pki.Operator)
	c.Kill("a")
	rollBack := c.Copy("a")
	c.Start("a")
	c.Settle()
	c.Kill("c")
	must(t, operator.Remove(c.Context(), "c"))
	c.Names = []string{"a", "b", "d"}
	c.Start("d")
	must(t, operator.Add(c.Context(), membertest.Peer("d")))
	c.Settle()
	c.Kill("b")
	w.Write(100)
	c.Await("the pact", func() bool { return c.Member("d").Standing().Vouches() })
	c.Kill("a")
	rollBack()
	c.Start("a")
	w.Write(1)
	w.Check()
}

func TestAMemberCanRestartAsSoonAsTheLeaderIsRemoved(t *testing.T) {
	c, w := run(t)
	leader, others := c.Settle()
	must(t, c.Client(pki.Operator).Remove(c.Context(), leader))
	if !slices.ContainsFunc(others, func(name string) bool { return slices.Contains(c.Member(name).Standing().Removed, leader) }) {
		t.Fatal("no member that stays knows of the removal")
	}
	c.Kill(c.Names...)
	c.Start(others...)
	w.Write(1)
}
