package scheduler

import (
	"log/slog"
	"testing"

	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

func emptyStore(t *testing.T) *store {
	s := must(openStore(t.TempDir(), slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { _ = s.db.Close() })
	s.head = &pb.Head{Format: storeFormat, Queue: "q"}
	return s
}

// commitTo stores a change as a term does, pieces first, and returns it as a standby gets it.
func commitTo(s *store, changes Changes) (*pb.Change, []Task) {
	must(s.apply(&pb.Entry{Pieces: changes.Pieces}))
	e := new(pb.Entry)
	must(0, unpack(must(pack(&pb.Entry{Change: must(changeTo(changes, 0))})), e))
	return e.GetChange(), must(s.apply(e))
}

func TestDroppingAnAttemptsOutputLeavesTheNextAttempts(t *testing.T) {
	w, s := newWorld(t, 1), emptyStore(t)
	job := w.submitJob(&pb.Job{Tasks: 1})
	w.settle()
	w.exitWithNoStore(w.running()[0], 0)
	w.hear()
	w.OutputLost(w.now, w.nextExit(), errAway)
	for len(w.running()) == 0 { // One commit lasts for all of this.
		w.step()
		w.deliver()
		w.hear()
	}
	second := w.running()[0]
	w.exitWithNoStore(second, 0)
	w.hear()
	for range 2 {
		if e, ok := w.NextExit(w.now); ok {
			w.AddPieces([]*pb.Piece{{Task: uint64(job), Data: []byte("result")}})
			w.Collected(w.now, e, []*pb.OutputPart{{Size: 6}})
		}
		commitTo(s, w.Unsaved(Changes{}))
	}
	reply, err := s.readOutput(job, &v1.ReadLogsRequest{Id: string(second)})
	if err != nil || string(reply.GetData()) != "result" {
		t.Fatalf("%v, %v", reply, err)
	}
}
