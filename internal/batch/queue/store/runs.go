package store

import (
	"errors"
	"slices"

	"sublet.example/sublet/internal/batch/queue"
)

// recalledJobs bounds the final jobs that a start reads for their run times.
const recalledJobs = 1 << 13

// loadRuns teaches a new Core the run times of the jobs that ended last.
func (s *Store) loadRuns(core *queue.Core) error {
	index, err := s.db.NewIter(finalJobTable.from(0))
	if err != nil {
		return err
	}
	var ids []queue.TaskID
	for index.Last(); index.Valid() && len(ids) < recalledJobs; index.Prev() {
		ids = append(ids, idEnding(index.Key()))
	}
	for _, id := range slices.Backward(ids) {
		row, err := s.Job(id)
		if err != nil {
			return errors.Join(err, index.Close())
		}
		core.RecallRuns(row)
	}
	return index.Close()
}
