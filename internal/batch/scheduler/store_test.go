package scheduler

import (
	"bytes"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

var writeSample = flag.Bool("write-sample", false, "write testdata/queue-1, for a new version of the format")

// sample returns a file of a snapshot and two changes, where each frame ends, and what it adds up to.
func sample(tb testing.TB) (file []byte, ends []int, want Snapshot) {
	spec := func(arg string) *container.Spec {
		return &container.Spec{
			Image: "image", Command: []string{"work"}, Args: []string{arg}, Env: map[string]string{"A": "b"}, Request: cores(2),
			Files: []container.File{{Path: "f", Content: []byte("text"), Mode: 0o600}}, Labels: map[string]string{"kind": "k"},
			Priority: -1, Deadline: time.Hour,
		}
	}
	done := Task{ID: 1, State: Failed, Last: "q-1-1-1", Node: "n", End: container.End{Reason: container.Exited, ExitCode: 3}}
	killed := Task{ID: 2, Key: "two", State: Queued, Kills: 1, Cancelling: true}
	mark := Mark{Next: 4, Read: grant.Cursor{Cluster: cluster, Seq: 9}}
	var b bytes.Buffer
	err := writeSnapshot(&b, Snapshot{Queue: "q", Mark: Mark{Next: 3}, Tasks: []Task{
		{ID: 1, State: Queued, Spec: spec("1")}, {ID: 2, Key: "two", State: Queued, Spec: spec("2")},
	}})
	for _, tasks := range [][]Task{{{ID: 3, State: Queued, Spec: spec("3")}}, {killed, done}} {
		ends = append(ends, b.Len())
		_, bad := writeFrame(&b, "", Changes{Mark: mark, Tasks: tasks})
		err = errors.Join(err, bad)
	}
	if err != nil {
		tb.Fatal(err)
	}
	killed.Spec = spec("2")
	return b.Bytes(), ends, Snapshot{Queue: "q", Mark: mark, Tasks: []Task{done, killed, {ID: 3, State: Queued, Spec: spec("3")}}}
}

func TestTheSavedSampleOpens(t *testing.T) {
	file, _, want := sample(t)
	if *writeSample {
		if err := os.WriteFile("testdata/queue-1", file, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	saved, err := os.ReadFile("testdata/queue-1")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range [][]byte{saved, file} {
		if got, good, err := readQueue(file); err != nil || good != len(file) || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
		}
	}
}

func TestOnlyTheLastWriteMayBeTorn(t *testing.T) {
	file, ends, _ := sample(t)
	for at := range file {
		_, good, err := readQueue(file[:at])
		if wantError := at < ends[0]; wantError != (err != nil) || err == nil && good != ends[0] && good != ends[1] {
			t.Fatalf("cut at %d: good to %d, %v", at, good, err)
		}
		flipped := bytes.Clone(file)
		flipped[at] ^= 0x10
		_, good, err = readQueue(flipped)
		if wantError := at < ends[1]; wantError != (err != nil) || err == nil && good != ends[1] {
			t.Fatalf("flipped at %d: good to %d, %v", at, good, err)
		}
	}
}

func FuzzReadQueue(f *testing.F) {
	file, ends, _ := sample(f)
	for _, frame := range [][]byte{file[ends[0]:ends[1]], file[ends[1]:]} {
		plain, _ := decompressor.DecodeAll(frame[frameHeader:], nil)
		f.Add(plain)
	}
	f.Add(file)
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _, _ = readQueue(data)
		r := replayed{unfinished: map[TaskID]Task{}}
		if r.apply(compressor.EncodeAll(data, nil)) == nil {
			NewCore(r.snapshot(), nil)
		}
	})
}

func mustTake(t *testing.T, dir string) (*store, *Core) {
	t.Helper()
	s, snapshot, err := takeStore(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.close)
	return s, NewCore(snapshot, nil)
}

func startRewrite(s *store, from Snapshot) {
	s.startRewrite(len(from.Tasks), func() Snapshot { return from })
}

func TestASnapshotTakenInStepsAddsUpWithTheChangesSince(t *testing.T) {
	core, spec, rng := NewCore(Snapshot{Queue: "q"}, nil), jobSpec(), rand.New(rand.NewPCG(1, 2))
	change := func() {
		for range 700 {
			core.Submit("", spec(0))
			id := 1 + TaskID(rng.Uint64N(uint64(core.next)-1))
			killed := container.Record{
				ID: container.ID(appendID(nil, "q", id, "1", 1)), State: container.Ended, End: container.End{Reason: container.NodeLost},
			}
			core.Ended(0, &killed)
			_ = core.Cancel(1 + TaskID(rng.Uint64N(uint64(core.next)-1)))
		}
	}
	for range 20 {
		change()
	}
	core.Unsaved(nil)
	core.beginSnapshot(nil)
	steps := 0
	snapshot := core.finishSnapshot(func(step func()) { change(); step(); steps++ })
	var file bytes.Buffer
	err := writeSnapshot(&file, snapshot)
	_, bad := writeFrame(&file, "", core.Unsaved(nil))
	got, _, unread := readQueue(file.Bytes())
	if err := errors.Join(err, bad, unread); err != nil || steps < 4 || !reflect.DeepEqual(got, core.Snapshot()) {
		t.Fatalf("after %d steps, %d tasks became %d: %v", steps, core.size(), len(got.Tasks), err)
	}
}

func TestASuccessorFencesAWriterThatWakes(t *testing.T) {
	dir, spec := t.TempDir(), jobSpec()
	old, oldCore := mustTake(t, dir)
	oldCore.Submit("kept", spec(0))
	if err := old.save(oldCore.Unsaved(nil)); err != nil {
		t.Fatal(err)
	}
	next, nextCore := mustTake(t, dir)
	nextCore.Submit("successor's", spec(1))
	if err := next.save(nextCore.Unsaved(nil)); err != nil {
		t.Fatal(err)
	}
	oldCore.Submit("too late", spec(2))
	startRewrite(old, oldCore.Snapshot())
	if err := old.save(oldCore.Unsaved(nil)); !errors.Is(err, errDeposed) {
		t.Fatalf("the old writer: %v", err)
	}
	_, last := mustTake(t, dir)
	if want := map[string]TaskID{"kept": 1, "successor's": 2}; !reflect.DeepEqual(last.keys, want) || last.queue != oldCore.queue {
		t.Fatalf("queue %s has %v", last.queue, last.keys)
	}
}

func TestRewritesBoundTheFileAndLoseNothing(t *testing.T) {
	dir := t.TempDir()
	s, core := mustTake(t, dir)
	spec, rewrites := jobSpec(), 0
	for range 300 {
		for i := range 1000 {
			if id := core.Submit("", spec(i)); i > 0 {
				_ = core.Cancel(id)
			}
		}
		if err := s.save(core.Unsaved(nil)); err != nil {
			t.Fatal(err)
		}
		if s.wantsRewrite() {
			startRewrite(s, core.Snapshot())
			rewrites++
		}
	}
	for s.rewriting != nil {
		if err := s.save(core.Unsaved(nil)); err != nil {
			t.Fatal(err)
		}
	}
	_, reopened := mustTake(t, dir)
	if rewrites < 2 || !reflect.DeepEqual(reopened.Snapshot(), core.Snapshot()) {
		t.Fatalf("after %d rewrites, %d tasks became %d", rewrites, len(core.tasks), len(reopened.tasks))
	}
	if perTask := s.size / 300_000; perTask > 60 {
		t.Fatalf("%d bytes a task", perTask)
	}
}

func TestADamagedQueueIsReportedAndLeftAlone(t *testing.T) {
	dir := t.TempDir()
	file, ends, _ := sample(t)
	file[ends[0]+frameHeader] ^= 1
	folder := filepath.Join(dir, folderPrefix+"4")
	if err := errors.Join(os.Mkdir(folder, 0o700), os.WriteFile(filepath.Join(folder, fileName), file, 0o600)); err != nil {
		t.Fatal(err)
	}
	_, _, err := takeStore(dir)
	after, _ := os.ReadFile(filepath.Join(dir, folderPrefix+"5", fileName))
	if err == nil || !strings.Contains(err.Error(), "damaged at byte") || !bytes.Equal(after, file) {
		t.Fatalf("%v; %d bytes are left of %d", err, len(after), len(file))
	}
}
