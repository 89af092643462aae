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
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// resume starts an attempt, and returns its folder and the step that it found there. It leaves its own id as the step.
func resume(t *testing.T, s *Store, id container.ID) (dir, step string) {
	t.Helper()
	dir = t.TempDir()
	_, err := s.RestoreCheckpoint(t.Context(), Attempt{"task", id}, dir, os.Getuid(), os.Getgid())
	found, _ := os.ReadFile(filepath.Join(dir, "step"))
	check(t, err, os.WriteFile(filepath.Join(dir, "step"), []byte(id), 0o600))
	return dir, string(found)
}

func TestANodeThatComesBackLeavesALaterAttemptsCheckpointAlone(t *testing.T) {
	lost := Attempt{"task", "lost"}
	for _, late := range []string{"save", "beat that stood still", "save that stood still", "discard"} {
		synctest.Test(t, func(t *testing.T) {
			m := new(memory)
			s := New(m)
			old, _ := resume(t, s, lost.ID)
			overtake := func() {
				later := New(m)
				later.busySilence = busyBeat / 2 // The other node stands still, and so does its mark.
				dir, _ := resume(t, later, "later")
				check(t, later.SaveCheckpoint(t.Context(), Attempt{"task", "later"}, dir, grant.MiB, nil))
			}
			var err error
			switch late {
			case "save":
				overtake()
				err = s.SaveCheckpoint(t.Context(), lost, old, grant.MiB, nil)
			case "discard":
				overtake()
				err = s.DiscardCheckpoint(t.Context(), lost)
			default:
				m.midway = func(name string) {
					if (name == lost.archive()) == (late == "save that stood still") {
						m.midway = nil
						overtake()
					}
				}
				err = s.SaveCheckpoint(t.Context(), lost, old, grant.MiB, nil)
			}
			if _, step := resume(t, s, "last"); step != "later" || !errors.Is(err, ErrSuperseded) {
				t.Errorf("after a late %s, which gave %v, the checkpoint is that of %q", late, err, step)
			}
		})
	}
}

func TestAStoreThatPausesIsNotTakenForANodeThatIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, first := new(memory), Attempt{"task", "first"}
		s := New(m)
		dir, _ := resume(t, s, first.ID)
		looks, saved := 0, make(chan error, 1)
		m.read = func(name string) {
			if name != first.busy() {
				return
			}
			if looks++; looks == 2 {
				time.Sleep(2 * busySilence)
				m.read = nil
				time.AfterFunc(busyBeat, func() { saved <- s.SaveCheckpoint(t.Context(), first, dir, grant.MiB, nil) })
			}
		}
		_, step := resume(t, s, "second")
		if err := <-saved; step != "first" {
			t.Errorf("the next attempt began at %q, and the save gave %v", step, err)
		}
	})
}

func TestAContainerOfRelease020SavesItsCheckpoint(t *testing.T) {
	m := new(memory)
	s, a := New(m), Attempt{"task", "adopted"}
	dir, _ := resume(t, s, a.ID)
	m.objects.Store(a.busy(), []byte("TQ5PZ2MCKBE7LXN4RVJ6HWDY3A"))
	check(t, s.SaveCheckpoint(t.Context(), a, dir, grant.MiB, nil))
	if _, step := resume(t, s, "next"); step != "adopted" {
		t.Errorf("the checkpoint is that of %q", step)
	}
}

func TestACheckpointThatFittedItsScratchSpaceIsSaved(t *testing.T) {
	s, a := New(new(memory)), Attempt{"task", "a"}
	dir, _ := resume(t, s, a.ID)
	content := bytes.Repeat([]byte("x"), int(grant.MiB)-len(a.ID))
	check(t, os.WriteFile(filepath.Join(dir, "model"), content, 0o600), os.Link(filepath.Join(dir, "model"), filepath.Join(dir, "best")))
	check(t, s.SaveCheckpoint(t.Context(), a, dir, grant.MiB, nil))
	dir, _ = resume(t, s, "b")
	model, lost := os.Stat(filepath.Join(dir, "model"))
	best, err := os.Stat(filepath.Join(dir, "best"))
	if check(t, lost, err); !os.SameFile(model, best) || best.Size() != int64(len(content)) {
		t.Errorf("its two names have %d and %d bytes", model.Size(), best.Size())
	}
}

func TestAFileWithHolesCountsOnlyWhatItHolds(t *testing.T) {
	s, a := New(new(memory)), Attempt{"task", "a"}
	dir, _ := resume(t, s, a.ID)
	const length = 64 << 20
	f, err := os.Create(filepath.Join(dir, "map"))
	check(t, err, f.Truncate(length))
	want := make([]byte, length)
	for _, at := range []int64{0, 5 << 20, 40<<20 + 7} {
		_, err := f.WriteAt([]byte("data"), at)
		check(t, err)
		copy(want[at:], "data")
	}
	check(t, f.Close(), s.SaveCheckpoint(t.Context(), a, dir, 8*grant.MiB, nil))
	dir, _ = resume(t, s, "b")
	got, err := os.ReadFile(filepath.Join(dir, "map"))
	if check(t, err); !bytes.Equal(got, want) {
		t.Errorf("it came back as %d other bytes", len(got))
	}
	check(t, s.SaveCheckpoint(t.Context(), Attempt{"task", "b"}, dir, 8*grant.MiB, nil)) // It still has its holes.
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
		_, restored := unmounted.RestoreCheckpoint(t.Context(), Attempt{"task", "a"}, t.TempDir(), 0, 0)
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
			m, first := new(memory), Attempt{"task", "first"}
			s := New(m)
			dir, _ := resume(t, s, first.ID)
			began := time.Now()
			m.refuses = func(size int64) bool { return size >= least && time.Since(began) < 3*busySilence+time.Second }
			insist := func(call func() error) {
				for err := call(); err != nil && !errors.Is(err, ErrSuperseded); err = call() {
					time.Sleep(5 * time.Second) // As a node does.
				}
			}
			var saver sync.WaitGroup
			defer saver.Wait()
			saver.Go(func() {
				time.Sleep(4 * time.Second)
				insist(func() error { return s.SaveCheckpoint(t.Context(), first, dir, grant.MiB, nil) })
			})
			var from Origin
			insist(func() (err error) {
				from, err = s.RestoreCheckpoint(t.Context(), Attempt{"task", "second"}, t.TempDir(), os.Getuid(), os.Getgid())
				return err
			})
			if from == "" {
				t.Errorf("while the store refused %s, the next attempt began from nothing", what)
			}
		})
	}
}
