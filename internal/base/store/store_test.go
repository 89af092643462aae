package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
)

// memory is a Bucket.
type memory struct {
	objects  sync.Map
	midway   func(name string)     // If set, it is called when a Put has read its first byte.
	read     func(name string)     // If set, it is called before a Get answers.
	refuses  func(size int64) bool // If set, it says which Puts fail.
	unlisted bool                  // A missing object is refused, as by S3 without s3:ListBucket.
}

func (m *memory) Put(_ context.Context, name string, r io.Reader, size int64) error {
	if m.refuses != nil && m.refuses(size) {
		return errors.New("the store is full")
	}
	b := make([]byte, size)
	_, err := io.ReadFull(r, b[:1])
	if m.midway != nil {
		m.midway(name)
	}
	if _, cut := io.ReadFull(r, b[1:]); cmp.Or(err, cut) != nil {
		return cmp.Or(err, cut)
	}
	m.objects.Store(name, b)
	return nil
}

func (m *memory) Get(_ context.Context, name string, _, _ int64) (io.ReadCloser, error) {
	b, ok := m.objects.Load(name)
	if m.read != nil {
		m.read(name)
	}
	if ok {
		return io.NopCloser(bytes.NewReader(b.([]byte))), nil
	} else if m.unlisted {
		return nil, fs.ErrPermission
	}
	return nil, fs.ErrNotExist
}

func (m *memory) Delete(_ context.Context, name string) error {
	m.objects.Delete(name)
	return nil
}

func (m *memory) List(_ context.Context, dir string) (names []string, _ error) {
	if m.unlisted {
		return nil, fs.ErrPermission
	}
	for _, name := range m.names() {
		if rest, beneath := strings.CutPrefix(name, dir+"/"); beneath {
			first, _, _ := strings.Cut(rest, "/")
			names = append(names, first)
		}
	}
	return slices.Compact(names), nil
}

func (m *memory) names() (all []string) {
	for name := range m.objects.Range {
		all = append(all, name.(string))
	}
	slices.Sort(all)
	return all
}

// checkpoints returns the names of all that it has of any checkpoint.
func (m *memory) checkpoints() []string {
	return slices.DeleteFunc(m.names(), func(name string) bool { return !strings.HasPrefix(name, checkpointsDir) })
}

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// running is an attempt that has begun, and has left its own id as the step.
type running struct {
	Attempt
	dir    string
	found  string // The step that it began at.
	lapsed *atomic.Bool
}

func tryToBegin(t *testing.T, s *Store, id, after container.ID, lapsed *atomic.Bool) (running, error) {
	r := running{Attempt: Attempt{Key: "task", ID: id, Lapsed: lapsed.Load}, dir: t.TempDir(), lapsed: lapsed}
	restored, err := s.RestoreCheckpoint(t.Context(), r.Attempt, after, Folder{Path: r.dir, UID: os.Getuid(), GID: os.Getgid()})
	step, _ := os.ReadFile(filepath.Join(r.dir, "step"))
	r.Generation, r.found = restored.Generation, string(step)
	if err == nil && restored.Found != (r.found != "") {
		t.Errorf("%s began at %q, and was told %+v", id, r.found, restored)
	}
	return r, errors.Join(err, os.WriteFile(filepath.Join(r.dir, "step"), []byte(id), 0o600))
}

func beginAfter(t *testing.T, s *Store, id, after container.ID) running {
	t.Helper()
	r, err := tryToBegin(t, s, id, after, new(atomic.Bool))
	check(t, err)
	return r
}

// begin is for a scheduler that sets only the key.
func begin(t *testing.T, s *Store, id container.ID) running {
	t.Helper()
	return beginAfter(t, s, id, "")
}

func sound() error { return nil }

func (r running) save(t *testing.T, s *Store) error {
	return s.SaveCheckpoint(t.Context(), r.Attempt, r.dir, 8*grant.MiB, sound)
}

// impatient is for an attempt that follows one whose node stands still, and so does not beat.
func impatient(b Bucket) *Store {
	s := New(b)
	s.giveUpAfter = beatEvery / 2
	return s
}

func TestAStoreThatPausesIsNotTakenForANodeThatIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(memory)
		s := New(m)
		first := begin(t, s, "first")
		looks, saved := 0, make(chan error, 1)
		m.read = func(name string) {
			if name != first.object(kindPending) {
				return
			}
			if looks++; looks == 2 {
				time.Sleep(2 * giveUpAfter)
				m.read = nil
				time.AfterFunc(beatEvery, func() { saved <- first.save(t, s) })
			}
		}
		second := begin(t, s, "second")
		if err := <-saved; second.found != "first" {
			t.Errorf("the next attempt began at %q, and the save gave %v", second.found, err)
		}
	})
}

func TestACheckpointThatFittedItsScratchSpaceIsSaved(t *testing.T) {
	s := New(new(memory))
	a := begin(t, s, "a")
	dir := a.dir
	content := bytes.Repeat([]byte("x"), int(grant.MiB)-len(a.ID))
	check(t, os.WriteFile(filepath.Join(dir, "model"), content, 0o600), os.Link(filepath.Join(dir, "model"), filepath.Join(dir, "best")))
	check(t, s.SaveCheckpoint(t.Context(), a.Attempt, dir, grant.MiB, sound))
	dir = begin(t, s, "b").dir
	model, lost := os.Stat(filepath.Join(dir, "model"))
	best, err := os.Stat(filepath.Join(dir, "best"))
	if check(t, lost, err); !os.SameFile(model, best) || best.Size() != int64(len(content)) {
		t.Errorf("its two names have %d and %d bytes", model.Size(), best.Size())
	}
}

func TestAFileWithHolesCountsOnlyWhatItHolds(t *testing.T) {
	s := New(new(memory))
	a := begin(t, s, "a")
	dir := a.dir
	const length = 64 << 20
	f, err := os.Create(filepath.Join(dir, "map"))
	check(t, err, f.Truncate(length))
	want := make([]byte, length)
	for _, at := range []int64{0, 5 << 20, 40<<20 + 7} {
		_, err := f.WriteAt([]byte("data"), at)
		check(t, err)
		copy(want[at:], "data")
	}
	check(t, f.Close(), a.save(t, s))
	b := begin(t, s, "b")
	got, err := os.ReadFile(filepath.Join(b.dir, "map"))
	if check(t, err); !bytes.Equal(got, want) {
		t.Errorf("it came back as %d other bytes", len(got))
	}
	check(t, b.save(t, s)) // It still has its holes.
}

func TestNothingIsStoredInAnotherStoreThanTheBrokers(t *testing.T) {
	cluster := new(memory)
	broker, mounted, unmounted := New(cluster), New(cluster), New(new(memory))
	put := func(s *Store) error {
		return s.PutOutput(t.Context(), "a", "default", []link.LogPart{{Size: 2, Data: strings.NewReader("42")}})
	}
	for range 2 { // The first time, no agent has used the store.
		id, err := broker.ID(t.Context())
		check(t, err)
		mounted.Expect(link.StoreSeen{ID: id})
		unmounted.Expect(link.StoreSeen{ID: id})
		_, restored := tryToBegin(t, unmounted, "a", "", new(atomic.Bool))
		if unmounted.Check(t.Context()) == nil || put(unmounted) == nil || restored == nil {
			t.Errorf("with the id %q, an empty folder passes for the store", id)
		}
		if err := mounted.Check(t.Context()); (err == nil) != (id != "") {
			t.Errorf("with the id %q, the check of the true store gives %v", id, err)
		}
	}
	mounted.Expect(link.StoreSeen{}) // Its broker has restarted.
	check(t, put(mounted))
	cluster.midway = func(string) { cluster.midway = nil; cluster.objects.Clear() }
	if put(mounted) == nil {
		t.Error("output counts as stored though the mount went during the upload")
	}
}

func TestTheCheckFindsAStoreThatCantSayWhatIsMissing(t *testing.T) {
	m := &memory{unlisted: true}
	m.objects.Store(idName, []byte("id"))
	if err := New(m).Check(t.Context()); err == nil || !strings.Contains(err.Error(), "s3:ListBucket") {
		t.Errorf("got %v", err)
	}
}

func TestAStoreThatRefusesWritesIsNotTakenForANodeThatIsGone(t *testing.T) {
	for what, least := range map[string]int64{"every write": 0, "large writes": 512} {
		synctest.Test(t, func(t *testing.T) {
			m := new(memory)
			s := New(m)
			first := begin(t, s, "first")
			began := time.Now()
			m.refuses = func(size int64) bool { return size >= least && time.Since(began) < 3*giveUpAfter+time.Second }
			insist := func(call func() error) {
				for err := call(); err != nil && !errors.Is(err, ErrSuperseded); err = call() {
					time.Sleep(5 * time.Second) // As a node does.
				}
			}
			var saver sync.WaitGroup
			defer saver.Wait()
			saver.Go(func() {
				time.Sleep(4 * time.Second)
				insist(func() error { return first.save(t, s) })
			})
			var second running
			insist(func() (err error) {
				second, err = tryToBegin(t, s, "second", "", new(atomic.Bool))
				return err
			})
			if second.found != "first" {
				t.Errorf("while the store refused %s, the next attempt began from nothing", what)
			}
		})
	}
}

func TestCallsThatFindANewStoreTogetherGiveItOneID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written atomic.Int64
		s := New(&memory{midway: func(name string) {
			if name == idName {
				written.Add(1)
				time.Sleep(10 * time.Second)
			}
		}})
		var calls errgroup.Group
		for range 8 {
			calls.Go(func() error { return s.Check(t.Context()) })
		}
		if check(t, calls.Wait()); written.Load() != 1 {
			t.Errorf("it was given %d ids", written.Load())
		}
	})
}
