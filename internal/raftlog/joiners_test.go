package raftlog_test

import (
	"bytes"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/raftlog"
)

// stall holds a member's first sync of a snapshot. Those of its log and its label go on.
func stall(t *testing.T, c *membertest.Cluster, name string) (await, release func()) {
	var stalled atomic.Bool
	released := make(chan struct{})
	c.OnSync(name, func() {
		if bytes.Contains(debug.Stack(), []byte("raftlog.(*sink)")) && stalled.CompareAndSwap(false, true) {
			<-released
		}
	})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return func() { c.Await("a snapshot", stalled.Load) }, release
}

func write(w *membertest.Writer, entries int) {
	for range entries {
		w.Write(1)
	}
}

// slowJoiner leaves a member in the middle of an install.
func slowJoiner(t *testing.T) (c *membertest.Cluster, w *membertest.Writer, leader *raftlog.Log, joiner string, release func()) {
	c, w = run(t)
	name, others := c.Settle()
	leader, joiner = c.Member(name).Log(), others[0]
	c.Kill(joiner)
	c.Wipe(joiner)
	write(w, 10)
	_, err := leader.CompactKeeping(0)
	must(t, err)
	await, release := stall(t, c, joiner)
	c.Start(joiner)
	await()
	write(w, 10)
	return c, w, leader, joiner, release
}

func TestASlowInstallIsFollowedByTheLogAndNotByALaterSnapshot(t *testing.T) {
	c, w, leader, joiner, release := slowJoiner(t)
	sent := leader.SnapshotIndex()
	_, err := leader.CompactKeeping(1 << 30)
	must(t, err)
	time.Sleep(3 * time.Second) // The leader gives up on its first message.
	release()
	c.Settle()
	w.Check()
	if got := c.Member(joiner).Log().SnapshotIndex(); got != sent {
		t.Errorf("it was sent snapshot %d, and ended with %d", sent, got)
	}
}

func TestTheLogIsKeptForAnInstallOnlyUpToItsBound(t *testing.T) {
	c, w, leader, _, release := slowJoiner(t)
	sent := leader.SnapshotIndex()
	if first, err := leader.CompactKeeping(1); err != nil || first <= sent {
		t.Errorf("the log starts at %d, for a member that is stuck at %d: %v", first, sent, err)
	}
	release()
	c.Settle()
	w.Check()
}

func TestAMemberWhoseOwnSnapshotEndsAfterAnInstallCanLeadAnEmptyOne(t *testing.T) {
	c, w := run(t)
	w.Write(1)
	leader, others := c.Settle()
	late, empty := others[0], others[1]
	c.Await("it to apply an entry", func() bool { return !c.Member(late).Log().Cold() })
	await, release := stall(t, c, late)
	done := make(chan error)
	go func() { done <- c.Member(late).Log().Compact() }()
	await()
	c.Cut(late, leader, empty)
	c.Await("the others to give it up", func() bool { // Until then appends may overlap, and the cut would only delay them all.
		return slices.Contains(c.Member(leader).Standing().Unreached, late) && slices.Contains(c.Member(empty).Standing().Unreached, late)
	})
	write(w, 10)
	var snapshots []uint64
	written := max(c.Member(leader).Standing().Applied, c.Member(empty).Standing().Applied)
	for _, name := range []string{leader, empty} { // Either may lead by now.
		c.Await(name+" to apply the writes", func() bool { return c.Member(name).Standing().Applied >= written })
		must(t, c.Member(name).Log().Compact())
		snapshots = append(snapshots, c.Member(name).Log().SnapshotIndex())
	}
	c.Heal()
	c.Await("the install", func() bool { return slices.Contains(snapshots, c.Member(late).Log().SnapshotIndex()) })
	c.Settle()
	release()
	if err := <-done; err == nil {
		t.Error("the overtaken snapshot was kept")
	}
	c.Await("it to lead", func() bool {
		now, _ := c.Settle()
		if now != late {
			_ = c.Member(now).Log().HandOver(c.Context(), membertest.Peer(late)) // It gets only a second, and is tried again.
		}
		return now == late
	})
	c.Kill(empty)
	c.Wipe(empty)
	c.Start(empty)
	c.Settle()
	w.Check()
}
