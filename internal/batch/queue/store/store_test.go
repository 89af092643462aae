package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestKeysAreKeptForADayHoweverManyTasksEnd(t *testing.T) {
	if testing.Short() {
		t.Skip("this is bulk work on one goroutine")
	}
	s := must(Open(nil, t.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	next := queue.TaskID(1)
	finish := func(n int, keyed bool, age time.Duration) {
		var changes queue.Changes
		for ; n > 0; n, next = n-1, next+1 {
			changes.Tasks = append(changes.Tasks, queue.Task{ID: next, State: queue.Succeeded, Keyed: keyed})
			if keyed {
				changes.Added = append(changes.Added, queue.Added{ID: next, Submission: queue.Submission{Key: fmt.Sprint(next)}})
			}
		}
		must(s.Apply(&pb.Entry{Change: must(queue.EncodeChange(changes, age))}))
	}
	remembers := func(id queue.TaskID) bool { _, err := s.Get(id); return err == nil }
	finish(1, true, time.Hour)
	finish(1, false, time.Hour)
	for range 10 {
		finish(MaxUnkeyed/10, false, 2*time.Hour)
	}
	finish(0, false, time.Hour+KeepFinal-time.Second)
	if len(must(s.Keys([]string{FullKey("", "1"), FullKey("", "0")}))) != 1 || !remembers(1) || remembers(2) || !remembers(3) {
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

func TestSpecsThatShareOrChangeTheirEnvironmentAreStoredWhole(t *testing.T) {
	var added []queue.Added
	for i, env := range []map[string]string{nil, {"A": "1"}, {"A": "1"}, {"A": "2", "B": ""}, nil, {"A": "1"}} {
		spec := queuetest.ReleasedSpec(fmt.Sprint(i))
		spec.Env, added = env, append(added, queue.Added{Submission: queue.Submission{Spec: spec}})
	}
	for i, stored := range must(EncodeAdditions(added)) {
		if got := must(queue.DecodeSpec(stored.GetSpec())); !reflect.DeepEqual(got, added[i].Spec) {
			t.Errorf("got %+v\nwant %+v", got, added[i].Spec)
		}
	}
}

func TestAJobKeepsAllOfItsTasksUntilAWeekAfterItsLast(t *testing.T) {
	s := must(Open(nil, t.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	row := &pb.JobRow{Job: &pb.Job{Id: 1, Tasks: 2}, Spec: []byte("spec"), Key: &pb.KeyRow{Key: "k"}}
	at := func(age time.Duration, jobs []*pb.JobRow, tasks ...queue.Task) (kept bool) {
		must(s.Apply(&pb.Entry{Change: must(queue.EncodeChange(queue.Changes{Jobs: jobs, Tasks: tasks}, age))}))
		_, noTask := s.Get(1)
		_, noJob := s.Job(1)
		if kept = noTask == nil; kept != (noJob == nil) || kept != (must(s.KeyedJob(row)) == 1) {
			t.Fatalf("at %v: the task: %v; the job: %v", age, noTask, noJob)
		}
		return kept
	}
	at(0, []*pb.JobRow{row}, queue.Task{ID: 1, Job: queue.Job{ID: 1, Listed: true}, State: queue.Succeeded})
	row.Spec, row.Job.State = nil, pb.JobState_JOB_STATE_SUCCEEDED
	const long = 30 * KeepFinal
	if !at(long, []*pb.JobRow{row}) || !at(long+KeepJobs-time.Minute, nil) || at(long+KeepJobs+time.Minute, nil) {
		t.Fatal("it was forgotten at the wrong time")
	}
}

func TestATeamGetsItsRoomBackAsItsOutputIsForgotten(t *testing.T) {
	s := must(Open(nil, t.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	output := func(task, with uint64, size int64) *pb.KeptOutput {
		return &pb.KeptOutput{Task: task, KeptWith: with, Team: "a", Parts: []*pb.OutputPart{{Size: size}}}
	}
	ended := must(queue.EncodeChange(queue.Changes{
		Jobs:    []*pb.JobRow{{Job: &pb.Job{Id: 1, Tasks: 2, State: pb.JobState_JOB_STATE_SUCCEEDED}}},
		Tasks:   []queue.Task{{ID: 3, Job: queue.Job{ID: 3}, State: queue.Succeeded, KeepsOutput: true}},
		Outputs: []*pb.KeptOutput{output(1, 1, 100), output(2, 1, 20), output(3, 3, 3)},
	}, 0))
	for _, step := range []struct {
		change *pb.Change
		held   grant.Bytes
	}{{ended, 123}, {must(queue.EncodeChange(queue.Changes{}, KeepFinal+time.Minute)), 120}, {must(queue.EncodeChange(queue.Changes{}, KeepJobs+time.Minute)), 0}} {
		must(s.Apply(&pb.Entry{Change: step.change}))
		if held := must(s.OutputHeldBy("a")); held != step.held {
			t.Errorf("the team holds %d bytes; want %d", held, step.held)
		}
	}
}

func TestAnEntryOfOverTwoGiBIsReadAndNeverWritten(t *testing.T) {
	if testing.Short() {
		t.Skip("this is bulk work on one goroutine")
	}
	part := &pb.Change{Teams: new(pb.Teams), Progress: &pb.Progress{ReadCursor: strings.Repeat("x", 1<<20)}}
	data := must(proto.Marshal(&pb.Entry{Sequence: 7, Change: part}))
	const parts = 2<<10 + 1 // Messages in a row are read as one.
	var packed bytes.Buffer
	to := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)))
	to.ResetContentSize(&packed, int64(parts*len(data)))
	for range parts {
		must(to.Write(data))
	}
	var e pb.Entry
	if err := errors.Join(to.Close(), Unpack(packed.Bytes(), &e)); err != nil || e.GetSequence() != 7 {
		t.Errorf("reading: %v", err)
	}
	if _, err := Pack(&pb.Change{Rows: slices.Repeat([][]byte{data}, parts)}); err == nil {
		t.Error("it was written")
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
