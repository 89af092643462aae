package raftlog_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
)

// elections is long enough for the library to hold one, if it may.
const elections = 5 * time.Second

func run(t *testing.T) (*membertest.Cluster, *membertest.Writer) {
	t.Parallel()
	c := membertest.Run(t, "a", "b", "c")
	return c, membertest.NewWriter(t, c.Client(pki.Broker))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// staysUnavailable fails the test if the ledger commits anything for a while.
func staysUnavailable(t *testing.T, c *membertest.Cluster, w *membertest.Writer) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), elections)
	defer cancel()
	if err := w.Try(ctx, 1); !errors.Is(err, member.ErrUnavailable) {
		t.Fatalf("a commit gave %v, want the ledger unavailable: %+v", err, c.Status())
	}
}

func awaitPhase(c *membertest.Cluster, name string, phase raftlog.Phase) {
	c.Await(name+" to be "+string(phase), func() bool { return c.Member(name).Standing().Phase == phase })
}

// onTwoDisks leaves every member stopped, with the last writes on the disks of holder and forgetter only.
// The function that it returns takes forgetter's disk back to before them.
func onTwoDisks(c *membertest.Cluster, w *membertest.Writer) (holder, forgetter, lagger string, rollBack func()) {
	w.Write(10_000)
	holder, others := c.Settle()
	forgetter, lagger = others[0], others[1]
	c.Kill(forgetter)
	rollBack = c.Copy(forgetter)
	c.Start(forgetter)
	c.Settle()
	c.Kill(lagger)
	w.Write(100)
	c.Kill(holder, forgetter)
	return holder, forgetter, lagger, rollBack
}

func TestAWipedMemberRejoinsUnderItsName(t *testing.T) {
	c, w := run(t)
	w.Write(10_000)
	w.Load()
	for range 3 {
		leader, _ := c.Settle()
		must(t, c.Member(leader).Log().Compact())
		c.Kill(leader)
		c.Wipe(leader)
		c.Start(leader)
	}
	leader, _ := c.Settle()
	if got := c.Member(leader).Standing().Cluster; got != w.Session.Cluster {
		t.Errorf("the cluster is %x, and was %x", got, w.Session.Cluster)
	}
	w.Check()
}

func TestNoLeaderLacksWhatWasAcknowledged(t *testing.T) {
	c, w := run(t)
	holder, forgetter, lagger, _ := onTwoDisks(c, w)
	c.Wipe(forgetter)
	c.Start(forgetter, lagger)
	staysUnavailable(t, c, w)
	if waiting := c.Member(forgetter).Standing().Waiting; !strings.Contains(waiting, "no answer from "+holder) {
		t.Errorf("it says that it waits because %q", waiting)
	}
	c.Start(holder)
	w.Check()
}

func TestAnEmptyDiskNeverFoundsACluster(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a")
	w := membertest.NewWriter(t, c.Client(pki.Broker))
	c.Kill("a")
	c.Wipe("a")
	c.Start("a")
	staysUnavailable(t, c, w)
	if s := c.Member("a").Standing(); s.Cluster != 0 || !strings.Contains(s.Waiting, "sublet ledger found") {
		t.Errorf("got %+v", s)
	}
}

// Here the member that lags has run all along, so only the wiped member's own gate protects the writes.
func TestAStartingMemberHearsFromAllTheOthers(t *testing.T) {
	c, w := run(t)
	holder, others := c.Settle()
	forgetter, lagger := others[0], others[1]
	c.Cut(lagger, holder)
	w.Write(1) // It takes the one append that may be in flight, and that the cut only delays.
	time.Sleep(100 * time.Millisecond)
	w.Write(100)
	c.Kill(holder, forgetter)
	c.Wipe(forgetter)
	c.Start(forgetter)
	staysUnavailable(t, c, w)
	c.Heal()
	c.Start(holder)
	w.Check()
}

func TestThereIsNoClusterOfSeven(t *testing.T) {
	c := membertest.New(t, "a", "b", "c", "d", "e", "f", "g")
	if _, err := member.Found(c.Dir("a"), "a", c.Peers(), 0); err == nil || c.TryStart("a") == nil {
		t.Error("seven members were accepted")
	}
}

// answeredThenGone starts members, and with them the holder of the last writes, which only answers and dies again.
func answeredThenGone(c *membertest.Cluster, holder string, others ...string) {
	hung := make(chan struct{})
	c.OnSync(holder, func() { <-hung }) // Its first write comes when it passes its own gate.
	c.Start(holder)
	c.Start(others...)
	for _, name := range others {
		c.Await(name+" to pass its gate", func() bool { return c.Member(name).Standing().Phase != raftlog.Starting })
	}
	c.Member(holder).Log().Stop(raftlog.ErrClosed)
	close(hung)
	c.Kill(holder)
}

func TestARolledBackMemberNeitherCampaignsNorVotesForLess(t *testing.T) {
	c, w := run(t)
	holder, forgetter, lagger, rollBack := onTwoDisks(c, w)
	rollBack()
	answeredThenGone(c, holder, forgetter, lagger)
	staysUnavailable(t, c, w)
	c.Start(holder)
	w.Check()
}

// The member that lags has an open gate here, and gladly votes for a log as long as its own.
func TestAMembersOwnVoteDoesNotBypassItsGate(t *testing.T) {
	c, w := run(t)
	holder, others := c.Settle()
	forgetter, lagger := others[0], others[1]
	c.Cut(lagger, holder)
	w.Write(1)
	time.Sleep(100 * time.Millisecond)
	w.Write(1) // So the old disk is ahead of the member that lags, and only it could win.
	c.Kill(forgetter)
	rollBack := c.Copy(forgetter)
	c.Start(forgetter)
	c.Await("it to pass its gate", func() bool { return c.Member(forgetter).Standing().Phase != raftlog.Starting })
	c.Cut(lagger, forgetter) // The lagger must miss these writes, whichever of the two leads.
	w.Write(100)
	c.Kill(holder, forgetter)
	c.Spoil(netfault.Conditions{}, lagger, forgetter)
	rollBack()
	answeredThenGone(c, holder, forgetter)
	staysUnavailable(t, c, w)
	c.Heal()
	c.Start(holder)
	w.Check()
}

func TestAWholeClusterRestartsWithEverythingAcknowledged(t *testing.T) {
	c, w := run(t)
	w.Load()
	for round := range 4 {
		w.Write(1000)
		if leader, _ := c.Settle(); round%2 == 1 {
			must(t, c.Member(leader).Log().Compact())
		}
		c.Kill(c.Names...)
		c.Start(c.Names...)
	}
	w.Check()
}

func TestAnOldDiskCatchesUpFromASnapshot(t *testing.T) {
	c, w := run(t)
	leader, others := c.Settle()
	c.Kill(others[0])
	for range 20 {
		w.Write(100)
	}
	must(t, c.Member(leader).Log().Compact())
	c.Start(others[0])
	c.Settle()
	c.Kill(leader, others[1])
	c.Wipe(leader)
	c.Wipe(others[1]) // Now what it installed is the only copy.
	c.Start(leader, others[1])
	w.Check()
}

func TestAnOldDiskAndARemovedMemberFormNoSecondCluster(t *testing.T) {
	c, w := run(t)
	operator, old := c.Client(pki.Operator), c.Names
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
	c.Kill("b") // Only a and d get the next writes, and neither the old disk nor the old settings know of d.
	w.Write(100)
	c.Kill("a", "d")
	rollBack()
	c.Names = old
	c.Start("a", "b", "c")
	staysUnavailable(t, c, w)
	if err := c.Member("c").Err(); !errors.Is(err, raftlog.ErrRemoved) {
		t.Errorf("the removed member ended with %v", err)
	}
	c.Names = []string{"a", "b", "d"}
	c.Start("d")
	w.Check()
}

func TestARemovedNameIsNeverUsedAgain(t *testing.T) {
	c, _ := run(t)
	operator := c.Client(pki.Operator)
	c.Kill("c")
	must(t, operator.Remove(c.Context(), "c"))
	for _, name := range []string{"a", "b"} {
		c.Await("the removal to apply", func() bool { return len(c.Member(name).Standing().Removed) == 1 })
	}
	c.Kill("a", "b")
	c.Start("a", "b") // Their settings still name c, and they don't wait for it.
	c.Wipe("c")
	c.Start("c")
	if err := operator.Add(c.Context(), membertest.Peer("c")); err == nil || !strings.Contains(err.Error(), "never used again") {
		t.Errorf("adding it again gave %v", err)
	}
}

func TestMembersOfTwoClustersNeverMix(t *testing.T) {
	c, w := run(t)
	w.Write(100)
	c.Kill("a")
	c.Wipe("a")
	_, err := member.Found(c.Dir("a"), "a", c.Peers(), 0)
	must(t, err)
	c.Start("a")
	c.Await("a to say why it waits", func() bool { return strings.Contains(c.Member("a").Standing().Waiting, "belongs to cluster") })
	awaitPhase(c, "a", raftlog.Starting)
	w.Write(100)
	w.Check()
}
