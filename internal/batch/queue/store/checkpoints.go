package store

import (
	"encoding/binary"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/batch/queue"
)

// applyCheckpoints lists the checkpoints of the tasks that a change makes final, and strikes off those that it has found deleted.
func applyCheckpoints(w *write, tasks []queue.Task, deleted []uint64) {
	for i := range tasks {
		if t := &tasks[i]; t.State.Final() && t.HasCheckpoint() {
			w.set(checkpointTable.of(t.ID), nil)
		}
	}
	for _, id := range deleted {
		w.delete(checkpointTable.at(id))
	}
}

// CheckpointsToDelete returns as many tasks as one call can take, from an id on.
func (s *Store) CheckpointsToDelete(from queue.TaskID) (ids []queue.TaskID, _ error) {
	rows, err := s.db.NewIter(checkpointTable.from(from))
	if err != nil {
		return nil, err
	}
	for rows.First(); rows.Valid() && len(ids) < apipb.MaxCheckpointKeys; rows.Next() {
		ids = append(ids, queue.TaskID(binary.BigEndian.Uint64(rows.Key()[1:])))
	}
	return ids, rows.Close()
}
