package server

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki/pkitest"
)

var writeSample = flag.Bool("write-sample", false, "write testdata/0.2.0, for a new version of the format")

// wantReleasedQueue checks for what release 0.1.0 saved in testdata/0.1.0.
func wantReleasedQueue(t *testing.T, s lone) {
	t.Helper()
	shape, size := placement.ShapeOf(queuetest.ReleasedSpec("4")), int32(apipb.SpecSize(queuetest.ReleasedSpec("4")))
	end := container.End{Reason: container.OverMemory, ExitCode: 137, Detail: "why"}
	for _, want := range []queue.Task{
		{ID: 1, Key: "one", Keyed: true, State: queue.Failed, Attempts: queue.Attempts{Kills: 2, Last: "q-1-1-3", Node: "n", End: end}},
		{ID: 2, State: queue.Succeeded, Attempts: queue.Attempts{Last: "q-2-1-1", Node: "n", End: container.End{Reason: container.Exited}}},
		{ID: 3, State: queue.Cancelled},
		{ID: 4, State: queue.Queued, Cancelling: true, Shape: shape, SpecSize: size},
		{ID: 5, State: queue.Queued, Shape: shape, SpecSize: size},
	} {
		got, err := s.Get(t.Context(), anyone, want.ID)
		if want.Job.ID = want.ID; want.State.Final() {
			got.Shape, got.SpecSize = placement.Shape{}, 0
		}
		if err != nil || got != want {
			t.Errorf("got %+v, %v\nwant %+v", got, err, want)
		}
	}
	head := s.replica.head.Load()
	if specs := must(s.replica.store.Specs(queue.Recipe{Task: 3}, queue.Recipe{Task: 4}, queue.Recipe{Task: 5})); !reflect.DeepEqual(specs, []*container.Spec{nil, queuetest.ReleasedSpec("4"), queuetest.ReleasedSpec("5")}) ||
		head.GetQueue() != "q" || must(queue.DecodeMark(head.GetProgress())).Read != (grant.Cursor{Cluster: 7, Seq: 9}) || s.add("one", queuetest.ReleasedSpec("1")) != 1 {
		t.Errorf("specs %+v, head %v", specs, head)
	}
}

func convert(dir string) error { return Convert(dir, "p", slog.New(slog.DiscardHandler)) }

func copyOf(t *testing.T, from string) string {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(from)); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAQueueOfTheFirstReleaseOpensWhole(t *testing.T) {
	ca, dir := pkitest.New(t), copyOf(t, "testdata/0.1.0")
	if _, err := New(loneOptions(ca, dir)); !strings.Contains(fmt.Sprint(err), "sublet convert-queue --data "+dir+" --pool p") {
		t.Fatalf("before it is converted: %v", err)
	}
	must(0, convert(dir))
	if err := convert(dir); !strings.Contains(fmt.Sprint(err), "holds no queue of release 0.1.0") {
		t.Errorf("a second conversion: %v", err)
	}
	for range 2 {
		s := alone(t, ca, dir, false)
		wantReleasedQueue(t, s)
		s.stop()
	}
	if *writeSample {
		s := alone(t, ca, dir, false)
		s.add("six", queuetest.ReleasedSpec("6"))
		s.stop()
		if err := errors.Join(os.RemoveAll("testdata/0.2.0"), os.CopyFS("testdata/0.2.0", os.DirFS(dir))); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAQueueOfTheSecondReleaseOpensWhole(t *testing.T) {
	s := alone(t, pkitest.New(t), copyOf(t, "testdata/0.2.0"), false)
	wantReleasedQueue(t, s)
	tasks, _, err := s.List(t.Context(), anyone, 6, 10, store.Filter{})
	if err != nil || len(tasks) != 1 || tasks[0].Key != "six" || s.add("six", queuetest.ReleasedSpec("6")) != tasks[0].ID {
		t.Errorf("%+v, %v", tasks, err)
	}
}

func TestADamagedOldQueueIsReportedAndLeftAlone(t *testing.T) {
	dir := copyOf(t, "testdata/0.1.0")
	path := filepath.Join(dir, "queue-3", "tasks")
	damaged := must(os.ReadFile(path))
	damaged[len("sublet queue 1\n")+12] ^= 1 // The first byte of the first frame's data.
	if err := os.WriteFile(path, damaged, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := convert(dir); err == nil || !bytes.Equal(must(os.ReadFile(path)), damaged) {
		t.Fatal(err)
	}
}
