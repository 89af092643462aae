package scheduler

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
	"time"

	"github.com/cockroachdb/pebble/v2"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/internal/pki/pkitest"
)

var writeSample = flag.Bool("write-sample", false, "write testdata/0.2.0, for a new version of the format")

// releasedSpec has every field set.
func releasedSpec(arg string) *container.Spec {
	return &container.Spec{
		Image: "image", Login: &container.Login{User: "me", Password: "word"}, Command: []string{"work"}, Args: []string{arg},
		Env: map[string]string{"A": "b"}, Dir: "/dir", User: "7", Labels: map[string]string{"kind": "k"},
		Files:   []container.File{{Path: "/f", Content: []byte("text"), Mode: 0o600}, {Path: "/d", Folder: true}},
		Request: grant.Resources{CPU: 1500, Memory: grant.GiB}, Priority: -1, Notice: time.Second, Deadline: time.Hour,
	}
}

// wantReleasedQueue checks for what release 0.1.0 saved in testdata/0.1.0.
func wantReleasedQueue(t *testing.T, s lone) {
	t.Helper()
	shape, size := placement.ShapeOf(releasedSpec("4")), int32(sizeOf(releasedSpec("4")))
	end := container.End{Reason: container.OverMemory, ExitCode: 137, Detail: "why"}
	for _, want := range []Task{
		{ID: 1, Key: "one", keyed: true, State: Failed, Attempts: Attempts{Kills: 2, Last: "q-1-1-3", Node: "n", End: end}},
		{ID: 2, State: Succeeded, Attempts: Attempts{Last: "q-2-1-1", Node: "n", End: container.End{Reason: container.Exited}}},
		{ID: 3, State: Cancelled},
		{ID: 4, State: Queued, Cancelling: true, Shape: shape, specSize: size},
		{ID: 5, State: Queued, Shape: shape, specSize: size},
	} {
		got, err := s.Get(t.Context(), anyone, want.ID)
		if want.Job.ID = want.ID; want.State.Final() {
			got.Shape, got.specSize = placement.Shape{}, 0
		}
		if err != nil || got != want {
			t.Errorf("got %+v, %v\nwant %+v", got, err, want)
		}
	}
	head := s.replica.head.Load()
	if specs := must(s.replica.store.specs([]TaskID{3, 4, 5})); !reflect.DeepEqual(specs, []*container.Spec{nil, releasedSpec("4"), releasedSpec("5")}) ||
		head.GetQueue() != "q" || must(markFrom(head.GetProgress())).Read != (grant.Cursor{Cluster: 7, Seq: 9}) || s.add("one", releasedSpec("1")) != 1 {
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
		s.add("six", releasedSpec("6"))
		s.stop()
		if err := errors.Join(os.RemoveAll("testdata/0.2.0"), os.CopyFS("testdata/0.2.0", os.DirFS(dir))); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAQueueOfTheSecondReleaseOpensWhole(t *testing.T) {
	s := alone(t, pkitest.New(t), copyOf(t, "testdata/0.2.0"), false)
	wantReleasedQueue(t, s)
	tasks, _, err := s.List(t.Context(), anyone, 6, 10, Filter{})
	if err != nil || len(tasks) != 1 || tasks[0].Key != "six" || s.add("six", releasedSpec("6")) != tasks[0].ID {
		t.Errorf("%+v, %v", tasks, err)
	}
}

// The sample is a snapshot of two tasks, a frame that adds a third, and one that ends the first.
func TestOnlyTheLastWriteOfAnOldQueueMayBeTorn(t *testing.T) {
	file := must(os.ReadFile("testdata/queue-1"))
	var ends []int
	for in := bytes.NewReader(file[len(legacyHeader):]); in.Len() > 0; ends = append(ends, len(file)-in.Len()) {
		readFrame(in)
	}
	path, s := filepath.Join(t.TempDir(), "tasks"), must(openStore(t.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	opens := func(data []byte) bool {
		return errors.Join(os.WriteFile(path, data, 0o600), s.db.DeleteRange([]byte("a"), []byte("z"), pebble.NoSync), s.importFile(path, new(Options).newHead())) == nil
	}
	for at := 0; at < len(file); at += 3 {
		flipped := bytes.Clone(file)
		flipped[at] ^= 0x10
		if cut, flip := opens(file[:at]), opens(flipped); cut != (at >= ends[1]) || flip != (at >= ends[2]) {
			t.Fatalf("at byte %d of frames that end at %v: a cut opens: %v; a flipped bit opens: %v", at, ends, cut, flip)
		}
	}
}

func TestADamagedOldQueueIsReportedAndLeftAlone(t *testing.T) {
	dir := copyOf(t, "testdata/0.1.0")
	path := filepath.Join(dir, "queue-3", "tasks")
	damaged := must(os.ReadFile(path))
	damaged[len(legacyHeader)+frameHeader] ^= 1
	if err := os.WriteFile(path, damaged, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := convert(dir); err == nil || !bytes.Equal(must(os.ReadFile(path)), damaged) {
		t.Fatal(err)
	}
}
