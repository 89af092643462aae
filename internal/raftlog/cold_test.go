package raftlog_test

import (
	"testing"
	"time"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
)

// show passes on the ledger's present stamp, as an agent would, after a fault. It reports whether the cluster takes a new id.
func show(t *testing.T, c *membertest.Cluster, fault func()) (renounced bool) {
	t.Helper()
	client := c.Client(pki.Broker)
	before, err := client.Commit(c.Context(), &ledger.Batch{})
	must(t, err)
	fault()
	after, err := client.Commit(c.Context(), &ledger.Batch{Cluster: before.Cluster, Overheard: before.Stamp})
	must(t, err)
	return after.Cluster != before.Cluster
}

// lag cuts a follower off, and leaves it behind the other two.
func lag(c *membertest.Cluster, w *membertest.Writer) (holders []string) {
	leader, others := c.Settle()
	w.Write(1)
	c.Await("the lagger to have applied an entry", func() bool { return !c.Member(others[1]).Log().Cold() })
	c.Cut(others[1], leader, others[0])
	w.Write(1) // It takes the one append that may be in flight, and that the cut only delays.
	time.Sleep(100 * time.Millisecond)
	w.Write(100)
	return []string{leader, others[0]}
}

func TestTheLossOfTwoDisksIsNoticedThoughTheThirdMemberRanAllAlong(t *testing.T) {
	c, w := run(t)
	holders := lag(c, w)
	if !show(t, c, func() {
		c.Kill(holders...)
		c.Wipe(holders[0])
		c.Wipe(holders[1])
		c.Heal()
		c.Start(holders...)
	}) {
		t.Error("the cluster has lost writes, and kept its id")
	}
}

func TestOneMembersRestartMakesNoOtherCold(t *testing.T) {
	c, w := run(t)
	leader, others := c.Settle()
	w.Write(1)
	c.Kill(others[0])
	c.Start(others[0])
	if c.Settle(); c.Member(leader).Log().Cold() {
		t.Error("the leader is cold")
	}
}
