package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// KeepJobs is how long a listed job and all of its tasks are remembered once it is final, counted as [KeepFinal] is.
const KeepJobs = 7 * 24 * time.Hour

func jobKey(row *pb.JobRow) []byte {
	return []byte(FullKey(row.GetKey().GetScope(), row.GetKey().GetKey()))
}

// applyJobs stores the listed jobs of a change, whose age is the queue's.
func (s *Store) applyJobs(w *write, rows []*pb.JobRow, age int64) {
	for _, sent := range rows {
		row := queue.StateOf(sent)
		id := row.GetJob().GetId()
		if len(sent.GetSpec()) > 0 {
			w.set(jobSpecTable.at(id), sent.GetSpec())
			w.set(shownSpecTable.at(id), redactToKeep(w, sent.GetSpec()))
			w.set(openJobTable.at(id), nil)
			for _, other := range row.GetAwaited() {
				w.set(dependantKey(other, id), nil)
			}
		}
		if row.GetJob().GetReruns() > 0 {
			s.reopenJob(w, id)
		}
		for _, key := range row.GetRetryKeys() {
			w.set(retryKey(queue.TaskID(id), key), nil)
		}
		if row.GetKey() != nil {
			w.put(jobKey(row), &pb.KeyRow{Id: id, Digest: row.GetKey().GetDigest()})
		}
		if queue.JobIsFinal(row.GetJob()) {
			row.FinalAgeMicros = cmp.Or(row.GetFinalAgeMicros(), age)
			w.set(finalJobKey(row), nil)
			w.delete(openJobTable.at(id))
			if !row.GetKeepsSpecs() {
				w.dropSpecs(row.GetJob())
			}
		}
		w.put(jobTable.at(id), row)
	}
}

func finalJobKey(row *pb.JobRow) []byte {
	return binary.BigEndian.AppendUint64(finalJobTable.at(uint64(row.GetFinalAgeMicros())), row.GetJob().GetId())
}

func idEnding(key []byte) queue.TaskID {
	return queue.TaskID(binary.BigEndian.Uint64(key[len(key)-8:]))
}

// reopenJob undoes the end of a job, if it is stored as final.
func (s *Store) reopenJob(w *write, id uint64) {
	stored, err := s.Job(queue.TaskID(id))
	w.check(err)
	if queue.JobIsFinal(stored.GetJob()) {
		w.delete(finalJobKey(stored))
		w.set(openJobTable.at(id), nil)
	}
}

// dropSpecs deletes a final job's spec, and the parts of its tasks that did not succeed. If it was cut short, some have no task.
func (w *write) dropSpecs(m *pb.Job) {
	w.delete(jobSpecTable.at(m.GetId()))
	switch tasks := uint64(m.GetTasks()); {
	case m.GetSucceeded() == m.GetTasks():
	case tasks > queue.SliceTasks:
		w.check(w.batch.DeleteRange(specTable.at(m.GetId()), specTable.at(m.GetId()+tasks), nil))
	default: // Many deleted ranges would slow every read of a spec.
		for i := range tasks {
			w.delete(specTable.at(m.GetId() + i))
		}
	}
}

// forgetJobs drops some of the jobs whose time is up. It looks once a second of the queue's age.
func (s *Store) forgetJobs(w *write, age int64) {
	const second = int64(time.Second / time.Microsecond)
	cutoff := age - KeepJobs.Microseconds()
	if cutoff <= 0 || age/second == s.head.GetProgress().GetAgeMicros()/second {
		return
	}
	left := leastForgotten
	w.check(s.eachJobIn(&pebble.IterOptions{LowerBound: finalJobTable.at(0), UpperBound: finalJobTable.at(uint64(cutoff))},
		func(key []byte, row *pb.JobRow) bool {
			m := row.GetJob()
			w.check(w.batch.DeleteRange(finalTable.at(m.GetId()), finalTable.at(m.GetId()+uint64(m.GetTasks())), nil))
			s.forgetOutput(w, m.GetId(), uint64(m.GetTasks()))
			forgetDescription(w, m)
			w.delete(jobTable.at(m.GetId()))
			if row.GetKeepsSpecs() {
				w.dropSpecs(m)
			}
			for _, other := range row.GetAwaited() {
				w.delete(dependantKey(other, m.GetId()))
			}
			if len(row.GetRetryKeys()) > 0 {
				w.check(w.batch.DeleteRange(retryKeyTable.at(m.GetId()), retryKeyTable.at(m.GetId()+1), nil))
			}
			if w.delete(key); row.GetKey() != nil {
				w.delete(jobKey(row))
			}
			left--
			return left > 0
		}))
}

// eachJobIn gives the jobs whose ids end some keys, while the callback returns true.
func (s *Store) eachJobIn(keys *pebble.IterOptions, each func(key []byte, row *pb.JobRow) bool) error {
	index, err := s.db.NewIter(keys)
	if err != nil {
		return err
	}
	for index.First(); index.Valid(); index.Next() {
		var row *pb.JobRow
		if row, err = s.Job(idEnding(index.Key())); err != nil || !each(index.Key(), row) {
			break
		}
	}
	return errors.Join(err, index.Close())
}

// loadJobs gives a new Core the teams and the open jobs.
func (s *Store) loadJobs(core *queue.Core) error {
	policy := new(pb.Teams)
	if _, err := read(s.db, teamsTable.at(0), func(data []byte) error { return proto.Unmarshal(data, policy) }); err != nil {
		return err
	}
	core.ReplayTeams(policy)
	use := new(pb.RecentUse)
	if _, err := read(s.db, recentUseTable.at(0), func(data []byte) error { return proto.Unmarshal(data, use) }); err != nil {
		return err
	}
	core.ReplayRecentUse(use)
	if err := s.loadRuns(core); err != nil {
		return err
	}
	err := s.eachJobIn(openJobTable.from(0), func(_ []byte, row *pb.JobRow) bool {
		core.ReplayJobs(row)
		return true
	})
	if err != nil {
		return err
	}
	return core.LoadVerdicts(s.Job)
}

// Job returns a listed job as it is stored, or ErrNoJob.
func (s *Store) Job(id queue.TaskID) (*pb.JobRow, error) {
	row := new(pb.JobRow)
	found, err := read(s.db, jobTable.of(id), func(data []byte) error { return proto.Unmarshal(data, row) })
	if err == nil && !found {
		err = queue.ErrNoJob
	}
	return row, cmp.Or(err, queue.CheckKnown(row))
}

// ListJobs returns a page of the stored jobs that a request asks for, and where to go on. With a scope, it has only that owner's.
func (s *Store) ListJobs(m *pb.ListJobsRequest, limit int, scope string) (jobs []*pb.Job, next uint64, _ error) {
	until := uint64(math.MaxUint64)
	if m.GetFrom() != 0 {
		until = min(m.GetFrom(), until-1) + 1
	}
	in := tableToList(m)
	rows, err := s.db.NewIter(&pebble.IterOptions{LowerBound: in.at(0), UpperBound: in.at(until)})
	if err != nil {
		return nil, 0, err
	}
	looks := 0
	for rows.Last(); rows.Valid() && next == 0 && err == nil; rows.Prev() {
		row := new(pb.JobRow)
		if in == openJobTable {
			row, err = s.Job(idEnding(rows.Key()))
		} else {
			err = proto.Unmarshal(rows.Value(), row)
		}
		if looks++; len(jobs) == limit || looks > maxLooks {
			next = row.GetJob().GetId()
		} else if (scope == "" || scope == row.GetJob().GetOwner()) && jobMatches(row.GetJob(), m) {
			jobs = append(jobs, row.GetJob())
		}
	}
	return jobs, next, errors.Join(err, rows.Close())
}

func jobMatches(job *pb.Job, m *pb.ListJobsRequest) bool {
	_, name, _ := strings.Cut(job.GetOwner(), "/")
	return (len(m.GetStates()) == 0 || slices.Contains(m.GetStates(), job.GetState())) &&
		(m.GetTeam() == "" || m.GetTeam() == job.GetTeam()) &&
		(m.GetOwner() == "" || m.GetOwner() == job.GetOwner() || m.GetOwner() == name) &&
		nameMatches(job.GetName(), m) && !job.GetSubmittedAt().AsTime().Before(m.GetSince().AsTime())
}

// KeyedJob returns the job that a new row's key names, or zero.
func (s *Store) KeyedJob(row *pb.JobRow) (queue.TaskID, error) {
	if row.GetKey() == nil {
		return 0, nil
	}
	known := new(pb.KeyRow)
	found, err := read(s.db, jobKey(row), func(data []byte) error { return proto.Unmarshal(data, known) })
	if err == nil && found && !slices.Equal(known.GetDigest(), row.GetKey().GetDigest()) {
		return 0, fmt.Errorf("key: %q: %w", row.GetKey().GetKey(), queue.ErrJobKeyTaken)
	}
	return queue.TaskID(known.GetId()), err
}
