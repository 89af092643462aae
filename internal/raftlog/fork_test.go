package raftlog_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
)

// givenUp returns a running cluster whose disks were all put back, and has had writes since. The functions put back
// each member's disk from just before that, by when there had been some elections.
func givenUp(t *testing.T, elections int, names ...string) (*membertest.Cluster, *membertest.Writer, map[string]func()) {
	t.Parallel()
	c := membertest.Run(t, names...)
	copyAll := func() map[string]func() {
		c.Settle()
		c.Kill(names...)
		copies := map[string]func(){}
		for _, name := range names {
			copies[name] = c.Copy(name)
		}
		return copies
	}
	early := copyAll()
	c.Start(names...)
	for range elections {
		leader, _ := c.Settle()
		must(t, c.Client(pki.Operator).StepDown(c.Context(), leader))
	}
	lost := membertest.NewWriter(t, c.Client(pki.Broker))
	for range 30 {
		lost.Write(1)
	}
	late := copyAll()
	for _, putBack := range early {
		putBack()
	}
	c.Start(names...)
	w := membertest.NewWriter(t, c.Client(pki.Broker))
	w.Write(50)
	c.Settle()
	return c, w, late
}

// checkOn checks the writes while the named member leads.
func checkOn(c *membertest.Cluster, w *membertest.Writer, name string) {
	w.Write(1)
	c.Await(name+" to lead", func() bool {
		leader, _ := c.Settle()
		if leader != name {
			_ = c.Member(leader).Log().HandOver(c.Context(), membertest.Peer(name)) // It is tried again.
		}
		return leader == name
	})
	w.Check()
}

func TestADiskOfAHistoryThatWasGivenUpIsCopiedAgain(t *testing.T) {
	for _, elections := range []int{0, 3} {
		for _, restarted := range [][]string{{"b"}, {"a", "b", "c"}} {
			t.Run(fmt.Sprint(elections, " elections, and a restart of ", restarted), func(t *testing.T) {
				c, w, old := givenUp(t, elections, "a", "b", "c")
				c.Kill(restarted...)
				old["b"]()
				c.Start(restarted...)
				checkOn(c, w, "b")
			})
		}
	}
}

func TestADiskOfAHistoryThatWasGivenUpWaitsForTheMemberThatIsDown(t *testing.T) {
	c, w, old := givenUp(t, 3, "a", "b", "c")
	c.Kill("c")
	c.Await("the pact", func() bool { return c.Member("a").Standing().Vouches() })
	c.Kill("b")
	old["b"]()
	c.Start("b")
	c.Await("b to say why it waits", func() bool { return strings.Contains(c.Member("b").Standing().Waiting, "different histories") })
	if c.Member("b").Standing().SetAside {
		t.Error("its folder was set aside on the word of one member")
	}
	c.Start("c")
	checkOn(c, w, "b")
}

func TestTwoOfFiveDisksOfAHistoryThatWasGivenUpAreCopiedAgain(t *testing.T) {
	c, w, old := givenUp(t, 1, "a", "b", "c", "d", "e")
	c.Kill("a", "b")
	old["a"]()
	old["b"]()
	c.Start("a", "b")
	checkOn(c, w, "b")
}

func TestTwoHistoriesWaitForAPersonUnlessMostMembersAgree(t *testing.T) {
	for _, second := range []string{"old", "empty"} {
		t.Run("the second disk is "+second, func(t *testing.T) {
			c, w, old := givenUp(t, 3, "a", "b", "c")
			c.Kill("a", "b")
			old["a"]()
			if old["b"](); second == "empty" {
				c.Wipe("b")
			}
			c.Start("a", "b")
			for _, name := range []string{"a", "b"} {
				c.Await(name+" to say why it waits", func() bool { return strings.Contains(c.Member(name).Standing().Waiting, "different histories") })
			}
			c.Kill("a", "b")
			c.Wipe("a")
			c.Wipe("b")
			c.Start("a", "b")
			w.Check()
		})
	}
}

func TestARemovalThatWasGivenUpStopsNobody(t *testing.T) {
	c, _ := run(t)
	c.Settle()
	c.Kill(c.Names...)
	early := []func(){c.Copy("a"), c.Copy("b"), c.Copy("c")}
	c.Start(c.Names...)
	c.Settle()
	must(t, c.Client(pki.Operator).Remove(c.Context(), "c"))
	c.Await("b to know of it", func() bool { return len(c.Member("b").Standing().Removed) > 0 })
	c.Kill(c.Names...)
	late := c.Copy("b")
	for _, putBack := range early {
		putBack()
	}
	c.Start(c.Names...)
	w := membertest.NewWriter(t, c.Client(pki.Broker))
	checkOn(c, w, "a")
	c.Kill("b")
	late()
	c.Moved = map[string]string{"a": "nowhere.test:1", "c": "nowhere.test:2"} // So b answers, but hears nobody.
	c.Start("b")
	c.Moved = nil
	w.Client.Status(c.Context())
	c.Cut("a", "c")
	c.Await("c to miss its leader", func() bool { return c.Member("c").Standing().Silence > time.Second })
	must(t, c.Member("c").Err())
	c.Heal()
	c.Kill("b")
	c.Start("b")
	checkOn(c, w, "c")
}

func TestATailThatWasNeverCommittedSetsNothingAside(t *testing.T) {
	c, w := run(t)
	leader, others := c.Settle()
	c.Cut(leader, append(others, "broker")...)
	ctx, cancel := context.WithCancel(t.Context())
	log, before := c.Member(leader).Log(), c.Member(leader).Standing().Last
	go func() { _ = log.Barrier(ctx) }()
	c.Await("a tail", func() bool { return log.Standing().Last != before || log.Lead() == 0 })
	cancel()
	w.Write(10)
	c.Kill(leader)
	c.Heal()
	c.Start(leader)
	if checkOn(c, w, leader); c.Member(leader).Standing().SetAside {
		t.Error("its folder was set aside")
	}
}

// outgrown returns a cluster that has grown from "a" to three. That member is stopped, with its disk and settings from before.
func outgrown(t *testing.T) (*membertest.Cluster, *membertest.Writer) {
	t.Parallel()
	c := membertest.Run(t, "a")
	c.Kill("a")
	putBack := c.Copy("a")
	c.Start("a")
	c.Names = []string{"a", "b", "c"}
	for _, name := range c.Names[1:] {
		c.Start(name)
	}
	for _, name := range c.Names[1:] {
		must(t, c.Client(pki.Operator).Add(c.Context(), membertest.Peer(name)))
	}
	c.Settle()
	c.Kill("a")
	putBack()
	w := membertest.NewWriter(t, c.Client(pki.Broker))
	w.Write(50)
	return c, w
}

func startAlone(c *membertest.Cluster, name string) {
	all := c.Names
	c.Names = []string{name}
	c.Start(name)
	c.Names = all
}

func TestTheFirstMemberDoesNotLeadOnItsDiskFromWhenItWasAlone(t *testing.T) {
	c, w := outgrown(t)
	c.Kill("c") // So that no leader reaches it first.
	c.Await("b to lose the lead", func() bool { return !c.Member("b").Leads() })
	startAlone(c, "a")
	c.Await("it to wait, or to stop", func() bool {
		own := c.Member("a").Standing()
		shunned := strings.Contains(own.Waiting, "its pact is over") // On a slow machine, b and c have had time to make one.
		return strings.Contains(own.Waiting, "no answer from c") || shunned || own.Phase == raftlog.Stopped
	})
	c.Kill("a")
	c.Start("a", "c")
	checkOn(c, w, "a")
}

func TestAFirstMemberThatRanAloneStopsWhenItIsCalledAndThenCatchesUp(t *testing.T) {
	c, w := outgrown(t)
	c.Cut("a", "b", "c", "broker")
	startAlone(c, "a")
	c.Await("it to commit alone", func() bool { return c.Member("a").Log().Barrier(c.Context()) == nil })
	c.Heal()
	awaitPhase(c, "a", raftlog.Stopped)
	c.Kill("a")
	c.Cut("a", "b", "c", "broker")
	startAlone(c, "a")
	c.Await("it to wait", func() bool { return strings.Contains(c.Member("a").Standing().Waiting, "no answer from") })
	c.Heal()
	checkOn(c, w, "a")
}
