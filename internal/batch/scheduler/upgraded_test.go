package scheduler

import (
	"testing"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestARestoredLedgerRaisesTheAlarmUnlessTheProcessHeldTheQueueBefore(t *testing.T) {
	opened := func(cluster grant.ClusterID) *api.Opened {
		return &api.Opened{Session: api.Session{Cluster: cluster, Number: 1}}
	}
	rise := func(term uint64) func(lone, handler) {
		return func(s lone, _ handler) {
			r := openReplica(t)
			r.term = func() uint64 { return 2 }
			must(r.Apply(term, must(pack(&pb.Entry{Term: term, Sequence: 1, Change: &pb.Change{Progress: &pb.Progress{Vouched: 9}}}))))
			s.replica.compared.Store(r.compared.Load())
		}
	}
	for _, story := range []struct {
		name   string
		before func(lone, handler)
		alarm  bool
	}{
		{"it has just started", func(lone, handler) {}, true},
		{"it has replayed its log", rise(1), true},
		{"it had a session", func(_ lone, h handler) { h.Opened(1, opened(7)) }, false},
		{"it followed a leader that had one", rise(2), false},
	} {
		s, c := alone(t, pkitest.New(t), t.TempDir(), false), NewCore("q", nil)
		c.read = grant.Cursor{Cluster: 7}
		h := handler{c, must(s.newTerm(1, c, new(pb.Head)))}
		story.before(s, h)
		if h.Opened(2, opened(8)); (c.gap != 0) != story.alarm {
			t.Errorf("%s, and the alarm is at %v", story.name, c.gap)
		}
		h.term.end(nil)
	}
}

func TestAQueueOfTheLastReleaseIsBehindOnlyAMarkThatItCannotHaveGiven(t *testing.T) {
	const next, changes = 5_000_000, 100
	s := alone(t, pkitest.New(t), t.TempDir(), false)
	for mark, behind := range map[uint64]bool{0: false, next + changes: false, next + 1_000_000: true} {
		c := NewCore("q", nil)
		c.SkipTo(next)
		c.read = grant.Cursor{Cluster: 7}
		must(s.newTerm(1, c, &pb.Head{Sequence: changes})).end(nil)
		if got := c.isBehind(&api.Opened{Mark: mark}); got != behind {
			t.Errorf("with the mark %d, behind is %v", mark, got)
		}
	}
}
