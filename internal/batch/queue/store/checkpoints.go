package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// applyCheckpoints lists the checkpoints of the tasks that a change makes final, and strikes off those that it has found deleted.
func applyCheckpoints(w *write, tasks []queue.Task, deleted []uint64) {
	for i := range tasks {
		switch t := &tasks[i]; {
		case !t.State.Final() || !t.HasCheckpoint():
		case t.Job.Listed && t.State != queue.Succeeded:
			w.set(resumableTable.of(t.ID), binary.BigEndian.AppendUint64(nil, uint64(t.Job.ID)))
		default:
			w.set(checkpointTable.of(t.ID), nil)
		}
	}
	for _, id := range deleted {
		w.delete(checkpointTable.at(id))
		w.delete(resumableTable.at(id))
	}
}

// CheckpointsToDelete returns as many tasks as one call can take, from an id on. None of them can run again.
func (s *Store) CheckpointsToDelete(from queue.TaskID) ([]queue.TaskID, error) {
	ids, err := s.noLongerResumable(from)
	if err != nil {
		return nil, err
	}
	rows, err := s.db.NewIter(checkpointTable.from(from))
	if err != nil {
		return nil, err
	}
	most := len(ids) + apipb.MaxCheckpointKeys
	for rows.First(); rows.Valid() && len(ids) < most; rows.Next() {
		ids = append(ids, idEnding(rows.Key()))
	}
	slices.Sort(ids)
	return ids[:min(len(ids), apipb.MaxCheckpointKeys)], rows.Close()
}

// NeverRunsAgain is false for a task that is not known, which a backup that was put back may only lack.
func (s *Store) NeverRunsAgain(id queue.TaskID) (bool, error) {
	t, err := s.Get(id)
	if err == nil && t.Job.Listed && t.State != queue.Succeeded {
		var row *pb.JobRow
		if row, err = s.Job(t.Job.ID); err == nil { // It may have been retried since the task was read.
			return queue.JobIsFinal(row.GetJob()) && !row.GetKeepsSpecs(), nil
		}
	}
	if errors.Is(err, queue.ErrNotFound) || errors.Is(err, queue.ErrNoJob) {
		return false, nil
	}
	return err == nil && t.State.Final(), err
}

// noLongerResumable returns tasks whose jobs have been cancelled or forgotten.
func (s *Store) noLongerResumable(from queue.TaskID) (ids []queue.TaskID, _ error) {
	rows, err := s.db.NewIter(resumableTable.from(from))
	if err != nil {
		return nil, err
	}
	for rows.First(); rows.Valid() && len(ids) < apipb.MaxCheckpointKeys; {
		row, err := s.Job(idEnding(rows.Value()))
		switch {
		case err != nil && !errors.Is(err, queue.ErrNoJob):
			return nil, errors.Join(err, rows.Close())
		case row.GetKeepsSpecs():
			rows.SeekGE(resumableTable.at(row.GetJob().GetId() + uint64(row.GetJob().GetTasks())))
		default:
			ids = append(ids, idEnding(rows.Key()))
			rows.Next()
		}
	}
	return ids, rows.Close()
}
