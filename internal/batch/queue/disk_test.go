package queue

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// RealStore is package store's. That imports this package, so only the external tests can name it.
type RealStore interface {
	NeverRunsAgain(id TaskID) (bool, error)
	Apply(*pb.Entry) ([]Task, error)
	Load(Observer) (*Core, error)
	Stored
	CheckpointsToDelete(from TaskID) ([]TaskID, error)
	OutputHeldBy(team string) (grant.Bytes, error)
	ReadOutput(TaskID, *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error)
}

// EmptyStore opens one for the queue "q".
var EmptyStore func(*testing.T) RealStore

// commitTo stores a change as a term does, pieces first, and returns it as a standby gets it.
func commitTo(s RealStore, changes Changes) (*pb.Change, []Task) {
	must(s.Apply(&pb.Entry{Pieces: changes.Pieces}))
	e := new(pb.Entry)
	must(0, proto.Unmarshal(must(proto.Marshal(&pb.Entry{Change: must(EncodeChange(changes, 0))})), e))
	return e.GetChange(), must(s.Apply(e))
}

func TestDroppingAnAttemptsOutputLeavesTheNextAttempts(t *testing.T) {
	w, s := newWorld(t, 1), EmptyStore(t)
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
	reply, err := s.ReadOutput(job, &v1.ReadLogsRequest{Id: string(second)})
	if err != nil || string(reply.GetData()) != "result" {
		t.Fatalf("%v, %v", reply, err)
	}
}
