package server

import (
	"testing"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestARestoredLedgerRaisesTheAlarmUnlessTheProcessHeldTheQueueBefore(t *testing.T) {
	const floor = 100 // Sessions above it are from the old disks.
	had := func(session uint64) func(lone, handler) {
		return func(_ lone, h handler) { h.Opened(1, &api.Opened{Session: api.Session{Cluster: 7, Number: session}}) }
	}
	rise := func(term, session uint64) func(lone, handler) {
		return func(s lone, _ handler) {
			r := openReplica(t)
			r.term = func() uint64 { return 2 }
			must(r.Apply(term, must(store.Pack(&pb.Entry{Term: term, Sequence: 1, Change: &pb.Change{Progress: &pb.Progress{Vouched: 9, Session: session}}}))))
			s.replica.compared.Store(r.compared.Load())
		}
	}
	for _, story := range []struct {
		name    string
		before  func(lone, handler)
		doubted uint64
		alarm   bool
	}{
		{"it has just started", func(lone, handler) {}, 0, true},
		{"it has replayed its log", rise(1, 1), 0, true},
		{"it had a session", had(1), 0, false},
		{"it followed a leader that had one", rise(2, 1), 0, false},
		{"it had a session before the disks were put back", had(1), floor, false},
		{"it followed a leader that had one before", rise(2, 1), floor, false},
		{"it had a session only afterwards", had(floor + 1), floor, true},
		{"it followed a leader that had one only afterwards", rise(2, floor+1), floor, true},
	} {
		s, c := alone(t, pkitest.New(t), t.TempDir(), false), queue.NewCore("q", nil)
		c.Replay(queue.Mark{Read: grant.Cursor{Cluster: 7}})
		h := handler{c, must(s.newTerm(1, c, new(pb.Head)))}
		story.before(s, h)
		if h.Opened(2, &api.Opened{Session: api.Session{Cluster: 8, Number: floor + 2}, DoubtedAbove: story.doubted}); (c.Mark().Gap() != 0) != story.alarm {
			t.Errorf("%s, and the alarm is at %v", story.name, c.Mark().Gap())
		}
		h.term.end(nil)
	}
}

func TestAQueueOfTheLastReleaseIsBehindOnlyAMarkThatItCannotHaveGiven(t *testing.T) {
	const next, changes = 5_000_000, 100
	s := alone(t, pkitest.New(t), t.TempDir(), false)
	for mark, behind := range map[uint64]bool{0: false, next + changes: false, next + 1_000_000: true} {
		c := queue.NewCore("q", nil)
		c.Replay(queue.Mark{Next: next, Read: grant.Cursor{Cluster: 7}})
		must(s.newTerm(1, c, &pb.Head{Sequence: changes})).end(nil)
		if got := c.IsBehind(&api.Opened{Mark: mark}); got != behind {
			t.Errorf("with the mark %d, behind is %v", mark, got)
		}
	}
}
