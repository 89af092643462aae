package scheduler

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestNoIDIsUsedAgainAfterAFolderIsLostOrRestored(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false)
	kept := s.add("", jobSpec()(0))
	s.stop()
	backup := copyOf(t, dir)
	used := []TaskID{kept}
	for _, dir := range []string{dir, backup, t.TempDir()} {
		s := alone(t, ca, dir, false)
		for _, id := range used[1:] {
			if task, err := s.Get(t.Context(), anyone, id); !errors.Is(err, ErrNotFound) {
				t.Errorf("a task of another folder: %+v, %v", task, err)
			}
		}
		id := s.add("", jobSpec()(1))
		if id <= slices.Max(used) {
			t.Errorf("id %d follows %v", id, used)
		}
		used = append(used, id)
	}
}

func TestAFolderServesOneSchedulerOfOnePool(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false)
	id := s.add("", jobSpec()(0))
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
		s.add("", jobSpec()(i))
	}
	s.stop()
	halve := func(path string) error { return os.Truncate(path, must(os.Stat(path)).Size()/2) }
	for name, harm := range map[string]func(string) error{"removed": os.RemoveAll, "halved": halve} {
		for _, part := range []string{"log", "log/log.db", "log/snapshots", "log/snapshots/*/state.bin", "queue-db", "queue-db/*.sst", "queue-db/MANIFEST*"} {
			dir := copyOf(t, whole)
			for _, path := range must(filepath.Glob(filepath.Join(dir, part))) {
				_ = harm(path) // A folder can't be halved.
			}
			s, err := New(loneOptions(ca, dir))
			if err == nil {
				core := s.term.Load().core
				if _ = s.close(); len(core.tasks) != 22 {
					t.Errorf("%s %s: it started with %d of 22 tasks", part, name, len(core.tasks))
				}
			} else if !strings.Contains(err.Error(), "the only copy of the queue") || strings.Contains(err.Error(), "ledger") {
				t.Errorf("%s %s: %v", part, name, err)
			}
		}
	}
}

func TestAKeyNamesOneSpecOfOneOwner(t *testing.T) {
	ca, dir, spec, ctx := pkitest.New(t), t.TempDir(), jobSpec(), t.Context()
	s := alone(t, ca, dir, false)
	ids := make([]TaskID, 20)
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
	for _, tasks := range [][]Submission{
		{{Key: "new", Spec: spec(0)}, {Key: "key", Spec: spec(1)}},
		{{Key: "new", Spec: spec(0)}, {Key: "new", Spec: spec(1)}},
	} {
		if _, err := s.Submit(ctx, anyone, tasks); !errors.Is(err, ErrKeyTaken) || !strings.Contains(err.Error(), "tasks[1].key") || s.Counts().Submitted != 1 {
			t.Errorf("%v, after %d tasks", err, s.Counts().Submitted)
		}
	}
	own := must(s.Submit(ctx, pki.Identity{Role: pki.Submitter, Name: "ann"}, []Submission{{Key: "key", Spec: spec(1)}, {Key: "key", Spec: spec(1)}}))
	if own[0] == ids[0] || own[1] != own[0] {
		t.Errorf("a submitter's key gave %v, and an operator's %v", own, ids)
	}
}

func TestKeysAreKeptForADayHoweverManyTasksEnd(t *testing.T) {
	s := must(openStore(t.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	next := TaskID(1)
	finish := func(n int, keyed bool, age time.Duration) {
		change := &pb.Change{Progress: progressTo(Mark{}, age)}
		for ; n > 0; n, next = n-1, next+1 {
			change.Rows = append(change.Rows, must(encodeRow(&Task{ID: next, State: Succeeded, keyed: keyed})))
			if keyed {
				change.Keys = append(change.Keys, &pb.KeyRow{Id: uint64(next), Key: fmt.Sprint(next)})
			}
		}
		must(s.apply(&pb.Entry{Change: change}))
	}
	remembers := func(id TaskID) bool { _, err := s.get(id); return err == nil }
	finish(1, true, time.Hour)
	finish(1, false, time.Hour)
	for range 10 {
		finish(MaxUnkeyed/10, false, 2*time.Hour)
	}
	finish(0, false, time.Hour+KeepFinal-time.Second)
	if len(must(s.keys([]string{fullKey("", "1"), fullKey("", "0")}))) != 1 || !remembers(1) || remembers(2) || !remembers(3) {
		t.Fatalf("within a day: %v", s.head)
	}
	for range 1 + MaxUnkeyed/leastForgotten {
		finish(0, false, 2*time.Hour+KeepFinal)
	}
	rows := must(s.db.NewIter(nil))
	defer rows.Close()
	for rows.First(); rows.Valid(); rows.Next() {
		if table(rows.Key()[0]) != headTable {
			t.Fatalf("after a day, %q is left", rows.Key())
		}
	}
}

func TestListPagesThroughUnfinishedAndFinalTasks(t *testing.T) {
	s := alone(t, pkitest.New(t), t.TempDir(), false)
	var ids []TaskID
	for i := range 5 {
		ids = append(ids, s.add(fmt.Sprint("k", i), jobSpec()(i)))
	}
	must(s.Cancel(t.Context(), anyone, ids[1]))
	must(s.Cancel(t.Context(), anyone, ids[4]))
	for want, states := range map[string][]State{"k0k1 k2k3 k4 ": nil, "k0k2 k3 ": {Queued}, " ": {Running}, "k1k4 ": {Cancelled, Failed}} {
		var got strings.Builder
		for from := TaskID(1); from != 0; got.WriteString(" ") {
			page, next, err := s.List(t.Context(), anyone, from, 2, Filter{States: states})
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
	r := &replica{options: &o, store: must(openStore(o.Dir, o.Logger))}
	defer r.close()
	entry := func(term, sequence uint64, first bool, added ...*pb.Addition) []byte {
		e := &pb.Entry{Term: term, Sequence: sequence, Added: added}
		if len(added) == 0 {
			e.Change = &pb.Change{First: first, Progress: &pb.Progress{NextTask: 5}}
		}
		return must(pack(e))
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
	if _, err := r.Apply(2, entry(2, 4, false)); !errors.Is(err, ErrDamaged) || must(r.store.specs([]TaskID{7}))[0] != nil {
		t.Errorf("after a gap: %v; or a spec outlived the change that never came", err)
	}
}

func TestARestartReadsNoSpecAndNeedsNoRoom(t *testing.T) {
	const specs, each = 160, 256 << 10
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false)
	for i := range specs {
		spec := jobSpec()(i)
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
		written := s.replica.store.db.Metrics().Levels[0].TableBytesFlushed
		if core := s.term.Load().core; len(core.tasks) != specs || core.heldSize != 0 || written > each {
			t.Errorf("%d tasks, with %v of specs in memory, after writing %d bytes", len(core.tasks), core.heldSize, written)
		}
	})
}

func TestASubmissionThatWouldFillTheDiskIsRefused(t *testing.T) {
	s := alone(t, pkitest.New(t), t.TempDir(), false, func(s *Scheduler) {
		s.diskSpace = func(string) (free, size grant.Bytes, _ error) { return grant.GiB, 100 * grant.GiB, nil }
	})
	_, ofTask := s.Submit(t.Context(), anyone, []Submission{{Spec: jobSpec()(0)}})
	_, ofJob := s.SubmitJob(t.Context(), anyone, arrayOf(1))
	for _, err := range []error{ofTask, ofJob} {
		if !errors.Is(err, ErrFull) || !strings.Contains(err.Error(), "disk") || s.Counts().Submitted != 0 {
			t.Errorf("%v, after %d tasks", err, s.Counts().Submitted)
		}
	}
}

func TestSpecsThatShareOrChangeTheirEnvironmentAreStoredWhole(t *testing.T) {
	var added []Added
	for i, env := range []map[string]string{nil, {"A": "1"}, {"A": "1"}, {"A": "2", "B": ""}, nil, {"A": "1"}} {
		spec := releasedSpec(fmt.Sprint(i))
		spec.Env, added = env, append(added, Added{Submission: Submission{Spec: spec}})
	}
	for i, stored := range must(additionsTo(added)) {
		if got := must(decodeSpec(stored.GetSpec())); !reflect.DeepEqual(got, added[i].Spec) {
			t.Errorf("got %+v\nwant %+v", got, added[i].Spec)
		}
	}
}
