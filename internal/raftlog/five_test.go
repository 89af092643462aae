package raftlog_test

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
)

func runFive(t *testing.T) (*membertest.Cluster, *membertest.Writer) {
	t.Parallel()
	c := membertest.Run(t, "a", "b", "c", "d", "e")
	return c, membertest.NewWriter(t, c.Client(pki.Broker))
}

// Two are down throughout: as one comes back, the leader goes.
func TestAnyTwoOfFiveAreLostAndComeBackOnAnyDisk(t *testing.T) {
	c, w := runFive(t)
	rollBack := map[string]func(){}
	for _, name := range c.Names {
		c.Kill(name)
		rollBack[name] = c.Copy(name)
		c.Start(name)
		c.Settle()
	}
	w.Load()
	down := "a"
	c.Kill(down)
	for round := range 6 {
		leader, _ := c.Settle()
		c.Kill(leader)
		w.Write(100)
		[]func(){func() { c.Wipe(down) }, rollBack[down], func() {}}[round%3]()
		c.Start(down)
		down = leader
	}
	w.Check()
}

func TestWithTwoOfFiveDownEachOtherRestartsOnAnyDisk(t *testing.T) {
	c, w := runFive(t)
	w.Load()
	c.Kill("b", "d")
	for _, name := range []string{"a", "c", "e"} {
		w.Write(100)
		c.Settle()
		awaitProblem(c, "Any one can restart")
		c.Kill(name)
		c.Wipe(name)
		c.Start(name)
	}
	c.Start("b", "d")
	c.Settle()
	c.Kill("a", "c") // The pacts must be over, or e could not use the two.
	w.Write(100)
	w.Check()
}

func TestTwoWipedMembersOfFiveWaitForTheOnlyOtherCopy(t *testing.T) {
	c, w := runFive(t)
	for _, lagger := range []string{"d", "e"} {
		c.Cut(lagger, "a", "b", "c")
	}
	w.Write(100)
	c.Kill("a", "b", "c")
	c.Heal()
	c.Wipe("a")
	c.Wipe("b")
	c.Start("a", "b")
	staysUnavailable(t, c, w)
	c.Start("c")
	w.Check()
}

func TestAMemberThatWasSkippedIsRefusedForTheRestOfItsTerm(t *testing.T) {
	c, _ := runFive(t)
	leader, others := c.Settle()
	skipped, starter, later := others[0], others[1], others[2]
	c.Cut(skipped, leader, starter, later, others[3])
	c.Kill(starter)
	c.Start(starter)
	awaitPhase(c, starter, raftlog.Following)
	term := c.Member(skipped).Standing().Term
	c.Heal()
	c.Kill(later)
	c.Start(later)
	c.Settle()
	for _, name := range others[1:] {
		c.Await(name+" to answer", func() bool {
			taken, err := c.Member(skipped).Log().AppendAsLeaderOf(term, membertest.Peer(name))
			if taken {
				t.Fatalf("%s serves a term in which %s may count what %s has forgotten", name, skipped, starter)
			}
			return err == nil
		})
	}
}

func TestThreeGrowToFiveUnderLoadAndShrinkAgain(t *testing.T) {
	c, w := run(t)
	w.Load()
	operator := c.Client(pki.Operator)
	c.Names = append(c.Names, "d", "e")
	c.Start("d", "e")
	must(t, operator.Add(c.Context(), membertest.Peer("d")))
	awaitProblem(c, "add a fifth")
	must(t, operator.Add(c.Context(), membertest.Peer("e")))
	if err := operator.Add(c.Context(), membertest.Peer("f")); err == nil || !strings.Contains(err.Error(), "remove one first") {
		t.Errorf("adding a sixth gave %v", err)
	}
	c.Settle()
	c.Kill("a", "b")
	w.Write(100)
	must(t, operator.Remove(c.Context(), "a"))
	must(t, operator.Remove(c.Context(), "b"))
	c.Settle()
	c.Kill("c")
	w.Write(100)
	w.Check()
}

func TestThreeOfFiveThatAllRestartGoOnWithoutTheOthersOnAnOperatorsWord(t *testing.T) {
	c, w := runFive(t)
	w.Write(100)
	c.Kill(c.Names...)
	c.Start("a", "b", "c")
	operator := c.Client(pki.Operator)
	if err := operator.GoOnWithout(c.Context(), "d"); err == nil {
		t.Error("it went on without d, although e does not answer either")
	}
	c.Await("them to be told", func() bool { return operator.GoOnWithout(c.Context(), "d", "e") == nil })
	w.Write(1)
	w.Check()
}

func TestStatusSaysWhatTheLossOfAZoneWouldCost(t *testing.T) {
	t.Parallel()
	c := membertest.New(t, "a", "b", "c", "d", "e")
	c.Zones = map[string]string{"a": "x", "b": "x", "c": "y", "d": "y", "e": "z"}
	_, err := member.Found(c.Dir("a"), "a", c.Peers(), 0)
	must(t, err)
	c.Start(c.Names...)
	viewer := c.Client(pki.Viewer)
	says := func(cost string, mayStop bool) func() bool {
		return func() bool {
			s := viewer.Status(c.Context())
			return strings.Contains(fmt.Sprint(s.ZoneLosses()), cost) && (s.OKToStop(s.InZone("x")...) == nil) == mayStop && s.OKToStop("a") == nil
		}
	}
	c.Await("zone x to be spare", says("3 of 5 would be left, and work would go on", true))
	c.Kill("e")
	c.Await("zone x to be needed", says("2 of 5 would be left, and WORK WOULD STOP", false))
}
