package store

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func dependantKey(job, dependant uint64) []byte {
	return binary.BigEndian.AppendUint64(dependantTable.at(job), dependant)
}

func retryKey(job queue.TaskID, key string) []byte { return append(retryKeyTable.of(job), key...) }

// HadRetry implements [queue.Stored].
func (s *Store) HadRetry(job queue.TaskID, key string) (bool, error) {
	return read(s.db, retryKey(job, key), func([]byte) error { return nil })
}

// Dependants implements [queue.Stored].
func (s *Store) Dependants(job, from queue.TaskID, limit int) (ids []queue.TaskID, next queue.TaskID, _ error) {
	keys, err := s.db.NewIter(&pebble.IterOptions{LowerBound: dependantKey(uint64(job), uint64(from)), UpperBound: dependantTable.of(job + 1)})
	if err != nil {
		return nil, 0, err
	}
	for keys.First(); keys.Valid() && next == 0; keys.Next() {
		if id := idEnding(keys.Key()); len(ids) < limit {
			ids = append(ids, id)
		} else {
			next = id
		}
	}
	return ids, next, keys.Close()
}

// Unsuccessful implements [queue.Stored].
func (s *Store) Unsuccessful(job, from queue.TaskID, limit int) ([]queue.Task, queue.TaskID, error) {
	return s.List(from, limit, Filter{Job: job, States: []queue.State{queue.Failed, queue.Cancelled}})
}

// applyRevivals undoes what was stored when the tasks that a change revives became final. It goes before the change's rows,
// which may make them final again.
func applyRevivals(w *write, tasks []queue.Task) {
	for i := range tasks {
		if t := &tasks[i]; t.Revived {
			w.delete(finalTable.of(t.ID))
			w.delete(resumableTable.of(t.ID))
		}
	}
}

// dropReplacedOutput drops what retried tasks wrote before, once an entry brings some of their next output, which takes the same keys.
func (s *Store) dropReplacedOutput(w *write, e *pb.Entry) {
	tasks := slices.Concat(apipb.Each(e.GetPieces(), (*pb.Piece).GetTask), apipb.Each(e.GetChange().GetOutputs(), (*pb.KeptOutput).GetTask))
	slices.Sort(tasks)
	for _, id := range slices.Compact(tasks) {
		s.dropKeptOutput(w, queue.TaskID(id))
	}
}

// dropKeptOutput gives a task's team the room back. It deletes key by key, as a million deleted ranges would slow every read.
func (s *Store) dropKeptOutput(w *write, id queue.TaskID) {
	kept := new(pb.KeptOutput)
	found, err := read(s.db, outputTable.of(id), func(data []byte) error { return proto.Unmarshal(data, kept) })
	w.check(err)
	if !found {
		return
	}
	w.delete(outputTable.of(id))
	for i, part := range kept.GetParts() {
		for number := range (part.GetSize() + PieceSize - 1) / PieceSize {
			w.delete(pieceKey(id, uint32(i), uint32(number)))
		}
	}
	s.countOutput(w, kept, -1)
}
