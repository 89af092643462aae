package server

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestNoIDIsUsedAgainAfterAFolderIsLostOrRestored(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false)
	kept := s.add("", queuetest.JobSpec()(0))
	s.stop()
	backup := copyOf(t, dir)
	used := []queue.TaskID{kept}
	for _, dir := range []string{dir, backup, t.TempDir()} {
		s := alone(t, ca, dir, false)
		for _, id := range used[1:] {
			if task, err := s.Get(t.Context(), anyone, id); !errors.Is(err, queue.ErrNotFound) {
				t.Errorf("a task of another folder: %+v, %v", task, err)
			}
		}
		id := s.add("", queuetest.JobSpec()(1))
		if id <= slices.Max(used) {
			t.Errorf("id %d follows %v", id, used)
		}
		used = append(used, id)
	}
}

func TestAFolderServesOneSchedulerOfOnePool(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false)
	id := s.add("", queuetest.JobSpec()(0))
	other := loneOptions(ca, dir)
	other.Client.Pool = "other"
	if _, err := New(other); !errors.Is(err, errInUse) {
		t.Errorf("beside a running scheduler: %v", err)
	}
	must(s.Get(t.Context(), anyone, id))
	s.stop()
	if _, err := New(other); err == nil || !strings.Contains(err.Error(), "belongs to pool p, not other") {
		t.Errorf("after it has stopped: %v", err)
	}
}

func TestALoneSchedulerDoesNotStartOnPartOfItsFolder(t *testing.T) {
	ca, whole := pkitest.New(t), copyOf(t, "testdata/0.1.0")
	must(0, convert(whole))
	s := alone(t, ca, whole, false)
	for i := range 20 {
		s.add("", queuetest.JobSpec()(i))
	}
	s.stop()
	halve := func(path string) error { return os.Truncate(path, must(os.Stat(path)).Size()/2) }
	for name, harm := range map[string]func(string) error{"removed": os.RemoveAll, "halved": halve} {
		for _, part := range []string{"log", "log/log.db", "log/entries", "log/entries/*", "log/snapshots", "log/snapshots/*/state.bin", "queue-db", "queue-db/*.sst", "queue-db/MANIFEST*"} {
			dir := copyOf(t, whole)
			for _, path := range must(filepath.Glob(filepath.Join(dir, part))) {
				_ = harm(path) // A folder can't be halved.
			}
			s, err := New(loneOptions(ca, dir))
			if err == nil {
				core := s.term.Load().core
				if _ = s.close(); core.Unfinished() != 22 {
					t.Errorf("%s %s: it started with %d of 22 tasks", part, name, core.Unfinished())
				}
			} else if !strings.Contains(err.Error(), "the only copy of the queue") || strings.Contains(err.Error(), "ledger") {
				t.Errorf("%s %s: %v", part, name, err)
			}
		}
	}
}

func TestAKeyNamesOneSpecOfOneOwner(t *testing.T) {
	ca, dir, spec, ctx := pkitest.New(t), t.TempDir(), queuetest.JobSpec(), t.Context()
	s := alone(t, ca, dir, false)
	ids := make([]queue.TaskID, 20)
	var calls sync.WaitGroup
	for i := range ids {
		calls.Go(func() { ids[i] = s.add("key", spec(0)) })
	}
	calls.Wait()
	must(s.Cancel(ctx, anyone, ids[0]))
	s.stop()
	s = alone(t, ca, dir, false)
	if ids = slices.Compact(ids); len(ids) != 1 || s.add("key", spec(0)) != ids[0] {
		t.Errorf("one key gave %v", ids)
	}
	for _, tasks := range [][]queue.Submission{
		{{Key: "new", Spec: spec(0)}, {Key: "key", Spec: spec(1)}},
		{{Key: "new", Spec: spec(0)}, {Key: "new", Spec: spec(1)}},
	} {
		if _, err := s.Submit(ctx, anyone, tasks); !errors.Is(err, queue.ErrKeyTaken) || !strings.Contains(err.Error(), "tasks[1].key") || s.Counts().Submitted != 1 {
			t.Errorf("%v, after %d tasks", err, s.Counts().Submitted)
		}
	}
	own := must(s.Submit(ctx, pki.Identity{Role: pki.Submitter, Name: "ann"}, []queue.Submission{{Key: "key", Spec: spec(1)}, {Key: "key", Spec: spec(1)}}))
	if own[0] == ids[0] || own[1] != own[0] {
		t.Errorf("a submitter's key gave %v, and an operator's %v", own, ids)
	}
}

func TestListPagesThroughUnfinishedAndFinalTasks(t *testing.T) {
	s := alone(t, pkitest.New(t), t.TempDir(), false)
	var ids []queue.TaskID
	for i := range 5 {
		ids = append(ids, s.add(fmt.Sprint("k", i), queuetest.JobSpec()(i)))
	}
	must(s.Cancel(t.Context(), anyone, ids[1]))
	must(s.Cancel(t.Context(), anyone, ids[4]))
	for want, states := range map[string][]queue.State{"k0k1 k2k3 k4 ": nil, "k0k2 k3 ": {queue.Queued}, " ": {queue.Running}, "k1k4 ": {queue.Cancelled, queue.Failed}} {
		var got strings.Builder
		for from := queue.TaskID(1); from != 0; got.WriteString(" ") {
			page, next, err := s.List(t.Context(), anyone, from, 2, store.Filter{States: states})
			if from = next; err != nil {
				t.Fatal(err)
			}
			for _, task := range page {
				got.WriteString(task.Key)
			}
		}
		if got.String() != want {
			t.Errorf("%v: %q", states, got.String())
		}
	}
}

func TestAnEntryOfADeposedLeaderOrOfTheLogsReplayChangesNothing(t *testing.T) {
	o := loneOptions(pkitest.New(t), t.TempDir())
	r := &replica{options: &o, store: must(store.Open(nil, o.Dir, o.Logger))}
	defer r.close()
	entry := func(term, sequence uint64, first bool, added ...*pb.Addition) []byte {
		e := &pb.Entry{Term: term, Sequence: sequence, Added: added}
		if len(added) == 0 {
			e.Change = &pb.Change{First: first, Progress: &pb.Progress{NextTask: 5}}
		}
		return must(store.Pack(e))
	}
	for i, step := range []struct {
		term    uint64
		entry   []byte
		applies bool
	}{
		{1, entry(1, 1, true), true},
		{1, entry(1, 1, true), false},
		{1, entry(1, 2, false, &pb.Addition{Id: 7}), true},
		{2, entry(1, 2, false), false},
		{2, entry(2, 2, true), true},
	} {
		if applied := must(r.Apply(step.term, step.entry)); applied != step.applies {
			t.Errorf("entry %d applied: %v", i, applied)
		}
	}
	if _, err := r.Apply(2, entry(2, 4, false)); !errors.Is(err, store.ErrDamaged) || must(r.store.Specs(queue.Recipe{Task: 7}))[0] != nil {
		t.Errorf("after a gap: %v; or a spec outlived the change that never came", err)
	}
}

func TestARestartReadsNoSpecAndNeedsNoRoom(t *testing.T) {
	const specs, each = 160, 256 << 10
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false)
	for i := range specs {
		spec := queuetest.JobSpec()(i)
		spec.Files = []container.File{{Path: "in", Content: make([]byte, each)}}
		_, _ = rand.Read(spec.Files[0].Content) // It never fails.
		s.add("", spec)
	}
	if err := s.replica.read(s.replica.flush); err != nil {
		t.Fatal(err)
	}
	s.stop()
	s = alone(t, ca, dir, false)
	s.Do(func(mono.Time, *session.Core) {
		written := s.replica.store.Metrics().Levels[0].TableBytesFlushed
		if core := s.term.Load().core; core.Unfinished() != specs || core.HeldSpecs() != 0 || written > each {
			t.Errorf("%d tasks, with %v of specs in memory, after writing %d bytes", core.Unfinished(), core.HeldSpecs(), written)
		}
	})
}

func TestASubmissionThatWouldFillTheDiskIsRefused(t *testing.T) {
	s := alone(t, pkitest.New(t), t.TempDir(), false, func(s *Scheduler) {
		s.diskSpace = func(string) (free, size grant.Bytes, _ error) { return grant.GiB, 100 * grant.GiB, nil }
	})
	_, ofTask := s.Submit(t.Context(), anyone, []queue.Submission{{Spec: queuetest.JobSpec()(0)}})
	_, ofJob := s.SubmitJob(t.Context(), anyone, queuetest.ArrayOf(1))
	for _, err := range []error{ofTask, ofJob} {
		if !errors.Is(err, queue.ErrFull) || !strings.Contains(err.Error(), "disk") || s.Counts().Submitted != 0 {
			t.Errorf("%v, after %d tasks", err, s.Counts().Submitted)
		}
	}
}
