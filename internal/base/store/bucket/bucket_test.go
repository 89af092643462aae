package bucket_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/lab/kit/s3test"
	"sublet.example/sublet/internal/link"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, location string) *store.Store {
	t.Helper()
	s, err := bucket.Flags{Store: location}.Open()
	check(t, err)
	return s
}

func TestAFolderKeepsOutputAndCheckpoints(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	keepsOutput(t, s)
	keepsCheckpoints(t, s)
	keepsChunks(t, s)
	if left, err := os.ReadDir(filepath.Join(dir, "v1/checkpoints")); len(left) > 0 || err != nil {
		t.Errorf("%v is left: %v", left, err)
	}
	isNotBlamed(t, s)
}

func TestS3KeepsOutputAndCheckpoints(t *testing.T) {
	location := "s3://results/a/prefix/?endpoint=" + s3test.Start(t, "results")
	s := open(t, location)
	keepsOutput(t, s)
	keepsCheckpoints(t, s)
	keepsChunks(t, s)
	isNotBlamed(t, s)
	survivesLateRequests(t, location)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	if _, err := open(t, location).ReadOutput(t.Context(), link.LogQuery{ID: "a"}); err == nil || errors.Is(err, store.ErrNotStored) {
		t.Errorf("with the wrong key, a read gives %v", err)
	}
}

func TestARefusalOfS3SaysWhenNoKeysWereFound(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer server.Close()
	for _, name := range []string{"HOME", "AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SHARED_CREDENTIALS_FILE"} {
		t.Setenv(name, "")
	}
	if err := open(t, "s3://results?region=a&endpoint="+server.URL).Check(t.Context()); err == nil || !strings.Contains(err.Error(), "no keys were found") {
		t.Errorf("got %v", err)
	}
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func readAll(t *testing.T, s *store.Store, output container.Output) (start int64, all []byte, err error) {
	for offset := int64(0); ; {
		chunk, err := s.ReadOutput(t.Context(), link.LogQuery{ID: "a", Output: output, Offset: offset, Limit: link.MaxLogChunk})
		if all, offset = append(all, chunk.Data...), chunk.Offset+int64(len(chunk.Data)); err != nil || chunk.Done {
			return offset - int64(len(all)), all, err
		}
	}
}

func keepsOutput(t *testing.T, s *store.Store) {
	if _, _, err := readAll(t, s, container.Output{}); !errors.Is(err, store.ErrNotStored) {
		t.Errorf("before anything is stored, a read gives %v", err)
	}
	want := map[container.Output][]byte{{}: []byte("out"), {Stderr: true}: nil, {File: "/ä b/?%"}: noise(17 << 20)}
	var parts []link.LogPart
	for output, data := range want {
		parts = append(parts, link.LogPart{Output: output, Start: 5, Size: int64(len(data)), Data: bytes.NewReader(data)})
	}
	check(t, s.Check(t.Context()), s.PutOutput(t.Context(), "a", "default", parts))
	for output, data := range want {
		if start, got, err := readAll(t, s, output); start != 5 || !bytes.Equal(got, data) || err != nil {
			t.Errorf("%v: got %d bytes from %d, and %v", output, len(got), start, err)
		}
	}
	if _, _, err := readAll(t, s, container.Output{File: "other"}); !errors.Is(err, store.ErrNotWritten) {
		t.Errorf("a file that was not written gives %v", err)
	}
}

func isNotBlamed(t *testing.T, s *store.Store) {
	expect := func(what string, err error) {
		if _, own := errors.AsType[store.OwnDiskError](err); !own {
			t.Errorf("%s gave %v, as if the store had failed", what, err)
		}
	}
	for _, size := range []int64{1, 17 << 20} {
		expect("an output that can't be read", s.PutOutput(t.Context(), "unread", "default", []link.LogPart{{Size: size, Data: iotest.ErrReader(syscall.EIO)}}))
	}
	dir := t.TempDir()
	check(t, begin(t, s, "unwritten", "first", t.TempDir()).save(t, s), os.Mkdir(filepath.Join(dir, "step"), 0o700))
	_, err := tryToBegin(t, s, "unwritten", "second", dir)
	expect("a checkpoint that can't be written", err)
}

// running is an attempt that has begun, and has left its own id as the step.
type running struct {
	store.Attempt
	dir   string
	found string // The step that it began at.
}

func never() bool  { return false }
func sound() error { return nil }

func tryToBegin(t *testing.T, s *store.Store, key string, id container.ID, dir string) (running, error) {
	a := store.Attempt{Key: key, ID: id, Lapsed: never}
	restored, err := s.RestoreCheckpoint(t.Context(), a, "", store.Folder{Path: dir, UID: os.Getuid(), GID: os.Getgid()})
	if a.Generation = restored.Generation; err != nil {
		return running{}, err
	}
	step, _ := os.ReadFile(filepath.Join(dir, "step"))
	return running{a, dir, string(step)}, os.WriteFile(filepath.Join(dir, "step"), []byte(id), 0o600)
}

func begin(t *testing.T, s *store.Store, key string, id container.ID, dir string) running {
	t.Helper()
	r, err := tryToBegin(t, s, key, id, dir)
	check(t, err)
	return r
}

func (r running) save(t *testing.T, s *store.Store) error {
	return s.SaveCheckpoint(t.Context(), r.Attempt, r.dir, grant.GiB, sound)
}

func keepsCheckpoints(t *testing.T, s *store.Store) {
	ctx, first, second := t.Context(), t.TempDir(), t.TempDir()
	saver := begin(t, s, "task", "first", first)
	name, content := "deep/"+strings.Repeat("n", 200)+"\xff", noise(17<<20+1)
	check(t, os.MkdirAll(filepath.Join(first, "deep", "empty"), 0o700),
		os.WriteFile(filepath.Join(first, name), content, 0o750), os.Symlink("/not/followed", filepath.Join(first, "latest")))
	restored := make(chan error)
	var next running
	go func() { // The next attempt starts before the save does.
		var err error
		next, err = tryToBegin(t, s, "task", "second", second)
		restored <- err
	}()
	time.Sleep(300 * time.Millisecond)
	if err := s.SaveCheckpoint(ctx, saver.Attempt, first, 16*grant.MiB, sound); err == nil {
		t.Error("a checkpoint past its limit was saved")
	}
	check(t, saver.save(t, s), <-restored)
	got, unread := os.ReadFile(filepath.Join(second, name))
	target, unlinked := os.Readlink(filepath.Join(second, "latest"))
	info, missing := os.Stat(filepath.Join(second, "deep", "empty"))
	check(t, cmp.Or(unread, unlinked, missing))
	if !bytes.Equal(got, content) || target != "/not/followed" || info.Mode() != os.ModeDir|0o700 {
		t.Errorf("restored %d bytes, a link to %s and a folder of %v", len(got), target, info.Mode())
	}
	has := func(want bool, when string) {
		if got, _, err := s.HasCheckpoint(ctx, "default", "task"); got != want || err != nil {
			t.Errorf("%s, it has something: %v, %v", when, got, err)
		}
	}
	check(t, s.DiscardCheckpoint(ctx, next.Attempt))
	has(false, "after a success")
	third := begin(t, s, "task", "third", t.TempDir())
	check(t, third.save(t, s), s.ReleaseCheckpoint(ctx, begin(t, s, "task", "fourth", t.TempDir()).Attempt))
	if has(true, "after a failure"); third.found != "" {
		t.Errorf("after a success, an attempt began at %q", third.found)
	}
	check(t, s.DeleteCheckpoint(ctx, "default", "task"))
	has(false, "after a deletion")
}

// converted opens a store of a release before 0.5.0, after the step of the upgrade.
func converted(t *testing.T, dir string) *store.Store {
	s := open(t, dir)
	check(t, s.SumCheckpoints(t.Context(), func(string, bool) {}))
	return s
}

func TestAStoreOfRelease020Opens(t *testing.T) {
	dir, restored := t.TempDir(), t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS("testdata/0.2.0")))
	s := converted(t, dir)
	begin(t, s, "task", "b", restored)
	state, _ := os.ReadFile(filepath.Join(restored, "state"))
	start, stdout, _ := readAll(t, s, container.Output{})
	_, file, _ := readAll(t, s, container.Output{File: "out/result"})
	if got := fmt.Sprintf("%s %d %s %s", state, start, stdout, file); got != "step-7 5 hello 42" {
		t.Errorf("got %q", got)
	}
}

// That release spelled out holes and second names if they fitted scratch space, and otherwise left them out.
func TestTheCheckpointsOfRelease030Open(t *testing.T) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS("testdata/0.3.0")))
	want := append(make([]byte, 12<<10), "end"...)
	for _, key := range []string{"spelled-out", "compact"} {
		for _, id := range []container.ID{"from-the-original", "from-the-copy"} {
			s := converted(t, dir)
			r := begin(t, s, key, id, t.TempDir())
			got, unread := os.ReadFile(filepath.Join(r.dir, "deep/latest"))
			db, lost := os.Stat(filepath.Join(r.dir, "db"))
			latest, err := os.Stat(filepath.Join(r.dir, "deep/latest"))
			check(t, unread, lost, err, s.ReleaseCheckpoint(t.Context(), r.Attempt))
			if r.found != "7" || !bytes.Equal(got, want) || !os.SameFile(db, latest) {
				t.Errorf("%s, %s: step %q, and %d bytes with one inode: %v", key, id, r.found, len(got), os.SameFile(db, latest))
			}
		}
	}
}

func TestTheCheckpointsOfLaterReleasesOpen(t *testing.T) {
	for release, opening := range map[string]func(*testing.T, string) *store.Store{"0.4.0": converted, "0.5.0": open} {
		dir := t.TempDir()
		check(t, os.CopyFS(dir, os.DirFS("testdata/"+release)))
		r := begin(t, opening(t, dir), "task", "next", t.TempDir())
		if got, err := os.ReadFile(filepath.Join(r.dir, "latest")); r.found != "first" || !bytes.Equal(got, append(make([]byte, 64<<10), "end"...)) {
			t.Errorf("%s: step %q, and %d bytes: %v", release, r.found, len(got), err)
		}
	}
}

func TestAnIdleInputOfRelease050Opens(t *testing.T) {
	dir, at := t.TempDir(), store.PlaceOf("default", "ads", container.ChunkOf([]byte("input")))
	check(t, os.CopyFS(dir, os.DirFS("testdata/0.5.0")))
	s := open(t, dir)
	id, unread := s.ID(t.Context())
	since, err := s.MarkIdle(t.Context(), id, at)
	if check(t, unread, err, s.ReadChunk(t.Context(), at, new(bytes.Buffer))); since.Unix() != 946684800 {
		t.Errorf("it has been idle since %v", since)
	}
}

func TestABadStoreIsRefusedByName(t *testing.T) {
	for location, want := range map[string]string{
		filepath.Join(t.TempDir(), "missing"): "no such file", "gs://b": "must be a folder", "s3://": "no bucket",
		"s3://key:secret@b": "AWS_ACCESS_KEY_ID", "s3://b?endpiont=x": "endpiont", "s3://b?endpoint=host:9000": "https://",
		"s3://b?endpoint=https://store.test/s3": "can't have a path",
	} {
		if _, err := (bucket.Flags{Store: location}).Open(); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", location, err)
		}
	}
}

func keepsChunks(t *testing.T, s *store.Store) {
	ctx, want := t.Context(), bytes.Repeat([]byte("input"), 1000)
	at := store.PlaceOf("default", "a/team", container.ChunkOf(want))
	var got bytes.Buffer
	id, err := s.ID(ctx)
	check(t, err)
	check(t, s.PutChunk(ctx, id, at, want))
	check(t, s.ReadChunk(ctx, at, &got))
	listed, err := s.ListChunks(ctx, id, "default")
	if err != nil || !slices.Equal(listed, []store.ChunkPlace{at}) || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("it lists %v (%v), and gave %d bytes", listed, err, got.Len())
	}
	remove, err := s.RetireChunk(ctx, id, at)
	check(t, err)
	check(t, remove())
	if err := s.ReadChunk(ctx, at, &got); !errors.Is(err, store.ErrNoChunk) {
		t.Errorf("a read after its deletion gave %v", err)
	}
}
