package raftlog_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/raftlog"
)

// After 12 s of failures the library's back-off would have 8 s left to run, so the limit here is loose on both sides.
func TestAMemberThatReturnsIsNotLeftToABackOff(t *testing.T) {
	c, w := run(t)
	_, others := c.Settle()
	w.Load()
	c.Kill(others[0])
	time.Sleep(12 * time.Second)
	c.Start(others[0])
	c.Await("it to pass its gate", func() bool { return c.Member(others[0]).Standing().Phase != raftlog.Starting })
	c.Kill(others[1])
	began := time.Now()
	w.Write(1)
	if stalled := time.Since(began); stalled > 5*time.Second {
		t.Errorf("commits stalled for %v", stalled)
	}
	w.Check()
}

func TestAMemberCatchesUpOnLargeEntriesOverASlowLink(t *testing.T) {
	c, w := run(t)
	_, others := c.Settle()
	c.Kill(others[0])
	for range 24 { // Each is turned down for its version, but takes a mebibyte of the log.
		filler := &ledger.SetPolicy{Policy: ledger.Policy{Version: 9, Source: strings.Repeat("x", 1<<20)}}
		c.Await("a commit", func() bool {
			_, err := w.Client.Commit(c.Context(), &ledger.Batch{SetPolicy: filler})
			return err == nil
		})
	}
	c.Rate.Store(8 << 20)
	c.Start(others[0])
	c.Settle()
}

func TestTheLeaderIsKilledOrCutOffUnderLoad(t *testing.T) {
	c, w := run(t)
	w.Load()
	for range 3 {
		leader, _ := c.Settle()
		c.Kill(leader)
		w.Write(1)
		c.Start(leader)

		leader, others := c.Settle()
		c.Cut(leader, append(others, "broker")...)
		w.Write(1)
		c.Heal()
	}
	c.Settle()
	w.Check()
}

func TestAFollowerThatIsCutOffDeposesNobody(t *testing.T) {
	c, w := run(t)
	w.Load()
	leader, others := c.Settle()
	term := c.Member(leader).Standing().Term
	c.Cut(others[0], leader)
	time.Sleep(elections)
	if got := c.Member(others[0]).Standing().Term; got > max(term, c.Member(others[1]).Standing().Term) {
		t.Errorf("it raised its term from %d to %d by itself", term, got)
	}
	c.Heal()
	c.Settle()
	w.Check()
}

func TestALeaderWhoseDiskHangsIsReplaced(t *testing.T) {
	c, w := run(t)
	w.Load()
	leader, _ := c.Settle()
	hung := make(chan struct{})
	c.OnSync(leader, func() { <-hung })
	func() {
		defer close(hung)
		c.Await("another leader", func() bool {
			now, led := c.Status().Leader()
			return led && now.Name != leader
		})
		w.Write(100)
	}()
	c.Settle()
	w.Check()
}

func TestALeaderWithASlowDiskHandsOver(t *testing.T) {
	c, w := run(t)
	w.Load()
	leader, _ := c.Settle()
	c.OnSync(leader, func() { time.Sleep(100 * time.Millisecond) })
	c.Await("it to hand over", func() bool { return !c.Member(leader).Leads() })
	w.Check()
}

func TestALoadThatSlowsWhicheverDiskLeadsDoesNotSendTheLeadRound(t *testing.T) {
	c, w := run(t)
	w.Load()
	c.Settle()
	for _, name := range c.Names {
		m := c.Member(name)
		c.OnSync(name, func() {
			if m.Leads() {
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	yielded := func() (n int) {
		for _, name := range c.Names {
			if c.Member(name).Log().Standing().SyncAsLeader > 0 {
				n++
			}
		}
		return n
	}
	c.Await("two members to hand over", func() bool { return yielded() >= 2 })
	term, since := uint64(0), time.Now()
	c.Await("a term that lasts", func() bool {
		if now := c.Member(c.Names[0]).Log().Standing().Term; now != term {
			term, since = now, time.Now()
		}
		return time.Since(since) > 4*time.Second
	})
	w.Check()
}

func TestMembersWhoseDisksAreAllSlowStillElect(t *testing.T) {
	c, w := run(t)
	leader, _ := c.Settle()
	for _, name := range c.Names {
		c.OnSync(name, func() { time.Sleep(300 * time.Millisecond) })
	}
	c.Kill(leader)
	w.Write(1)
	w.Check()
}

func TestAnOlderMemberHoldsANewerFormatBackAlsoWhileItIsDown(t *testing.T) {
	c, _ := run(t)
	c.Kill("c")
	c.Reads = map[string]uint32{"c": ledger.Format - 1}
	c.Start("c")
	a := c.Member("a").Log()
	c.Await("the older member to answer", func() bool { return a.AllRead(ledger.Format - 1) })
	beside := a.AllRead(ledger.Format)
	c.Kill("c")
	if without := a.AllRead(ledger.Format); beside || without {
		t.Errorf("the newer format may be written: %v beside it, and %v while it is down", beside, without)
	}
}

func TestAFailedWriteStopsTheMemberAndSaysWhy(t *testing.T) {
	c, w := run(t)
	w.Load()
	leader, _ := c.Settle()
	must(t, c.Member(leader).Log().BreakDisk())
	<-c.Member(leader).Done()
	if err := c.Member(leader).Err(); !strings.Contains(err.Error(), c.Dir(leader)) {
		t.Errorf("the reason does not name the folder: %v", err)
	}
	w.Write(100)
	c.Kill(leader)
	c.Start(leader)
	c.Settle()
	w.Check()
}

func TestADamagedFolderIsSetAsideAndCopiedAgain(t *testing.T) {
	c, w := run(t)
	w.Write(2000)
	c.Settle()
	c.Kill("b")
	undo := c.Copy("b")
	log, votes := filepath.Join(c.Dir("b"), "entries", "000000000001"), filepath.Join(c.Dir("b"), "log.db")
	snapshots, _ := filepath.Glob(filepath.Join(c.Dir("b"), "snapshots", "*"))
	for name, damage := range map[string]func(){
		"a changed entry": func() {
			rewrite(t, log, func(b []byte) []byte { return []byte(strings.ReplaceAll(string(b), "node-1", "node-2")) })
		},
		"a log cut short":   func() { rewrite(t, log, func(b []byte) []byte { return b[:5*4096] }) },
		"a log of one page": func() { rewrite(t, log, func(b []byte) []byte { return b[:os.Getpagesize()] }) },
		"zeroed pages":      func() { rewrite(t, log, func(b []byte) []byte { clear(b[2*os.Getpagesize():]); return b }) },
		"a zeroed start":    func() { rewrite(t, log, func(b []byte) []byte { clear(b[:len(b)/2]); return b }) },
		"no log":            func() { must(t, os.Remove(log)) },
		"no votes":          func() { must(t, os.Remove(votes)) },
		"votes of one page": func() { rewrite(t, votes, func(b []byte) []byte { return b[:os.Getpagesize()] }) },
		"zeroed votes":      func() { rewrite(t, votes, func(b []byte) []byte { clear(b[2*os.Getpagesize():]); return b }) },
		"no snapshot":       func() { must(t, os.RemoveAll(snapshots[0])) },
		"a changed snapshot": func() {
			rewrite(t, filepath.Join(snapshots[0], "state.bin"), func(b []byte) []byte { b[len(b)-1]++; return b })
		},
	} {
		undo()
		damage()
		c.Names = []string{"b"}
		if err := c.TryStart("b"); !errors.Is(err, raftlog.ErrDamaged) {
			t.Fatalf("with %s, a lone member got %v", name, err)
		}
		c.Names = []string{"a", "b", "c"}
		c.Start("b")
		c.Settle()
		if aside, _ := filepath.Glob(filepath.Join(c.Dir("b"), "damaged-*", "*")); len(aside) == 0 {
			t.Errorf("with %s, nothing was kept", name)
		}
		c.Kill("b")
	}
	w.Check()
}

func spoil(t *testing.T, c *membertest.Cluster, name string) {
	rewrite(t, filepath.Join(c.Dir(name), "log.db"), func(b []byte) []byte { clear(b); return b })
}

func TestAllThreeLosePowerAndOneDiskIsDamaged(t *testing.T) {
	c, w := run(t)
	holder, forgetter, lagger, _ := onTwoDisks(c, w)
	spoil(t, c, forgetter)
	c.Start(holder, forgetter, lagger)
	w.Write(1)
	c.Settle()
	w.Check()
}

func TestTwoDamagedDisksWaitForAPerson(t *testing.T) {
	c, w := run(t)
	holder, forgetter, lagger, _ := onTwoDisks(c, w)
	spoil(t, c, holder)
	spoil(t, c, forgetter)
	c.Start(holder, forgetter, lagger)
	staysUnavailable(t, c, w)
	if waiting := c.Member(holder).Standing().Waiting; !strings.Contains(waiting, "no whole one either") {
		t.Errorf("it says that it waits because %q", waiting)
	}
}

func rewrite(t *testing.T, path string, change func([]byte) []byte) {
	content, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, change(content), 0o600))
}

func TestAFolderServesOneMember(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a", "b", "c")
	if err := c.TryStart("a"); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second start gave %v", err)
	}
	c.Kill("a", "b")
	c.Wipe("b")
	must(t, os.Rename(c.Dir("a"), c.Dir("b")))
	if err := c.TryStart("b"); err == nil || !strings.Contains(err.Error(), `belongs to member "a"`) {
		t.Errorf("a start on another's folder gave %v", err)
	}
}

// A snapshot that the leader gave up on can arrive after its repeat, from a connection that a partition had held.
func TestALateCopyOfASnapshotDropsNothingThatWasAcknowledged(t *testing.T) {
	c, w := run(t)
	w.Write(20)
	leader, others := c.Settle()
	before := c.Member(others[0]).Standing().Last.Index
	taken, err := c.Member(leader).Log().SendSnapshot(membertest.Peer(others[0]))
	if after := c.Member(others[0]).Standing().Last.Index; !taken || err != nil || after < before {
		t.Fatalf("taken: %v, %v; its log went from entry %d to %d", taken, err, before, after)
	}
	c.Kill(leader)
	w.Write(20)
	w.Check()
}

// Its answer may have been lost. A refusal would send the leader back to the snapshot, again and again.
func TestTheFirstAppendAfterASnapshotCanBeRepeated(t *testing.T) {
	c, w := run(t)
	w.Write(20)
	leader, others := c.Settle()
	if taken, err := c.Member(leader).Log().RepeatFirstAppend(membertest.Peer(others[0])); !taken || err != nil {
		t.Fatalf("taken: %v, %v", taken, err)
	}
	c.Kill(leader)
	w.Write(20)
	w.Check()
}

// Its followers have them by then, but a leader that counted its own copy early would need only one of the two.
func TestALeaderCommitsNothingThatItHasNotSynced(t *testing.T) {
	c, w := run(t)
	leader, others := c.Settle()
	c.Kill(others[1])
	before, hung := c.Member(leader).Standing(), make(chan struct{})
	c.OnSync(leader, func() { <-hung })
	defer close(hung)
	w.Load()
	c.Await("the follower to have more", func() bool { return c.Member(others[0]).Standing().Last.Index > before.Last.Index })
	c.Await("the disk to count as hung", func() bool { return c.Member(leader).Standing().Stalled() })
	if acknowledged := w.Acknowledged(); len(acknowledged) > 0 {
		t.Errorf("%d ids were acknowledged, and are on one disk", len(acknowledged))
	}
}

func TestMembersThatAreFarApartLoseNothingWhileAppendsOverlap(t *testing.T) {
	c, w := run(t)
	w.Load()
	for round := range 3 {
		c.Heal()
		for _, name := range c.Names {
			c.Spoil(netfault.Conditions{Delay: 40 * time.Millisecond}, name, c.Names...)
		}
		var leader raftlog.Standing
		c.Await("all to keep up, and the leader to know the distance", func() bool {
			leader, _ = c.Status().Leader()
			return leader.CommitTime >= 40*time.Millisecond && c.Status().OKToStop(leader.Name) == nil
		})
		w.Write(100)
		if round == 1 {
			c.Cut(leader.Name, append(c.Names, "broker")...)
		} else {
			c.Kill(leader.Name)
			c.Wipe(leader.Name)
			c.Start(leader.Name)
		}
		w.Write(100)
	}
	w.Check()
}
