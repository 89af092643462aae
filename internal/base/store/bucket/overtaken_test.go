package bucket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
)

// pausing stands still once it has taken all of an archive, as a node may while it syncs.
type pausing struct {
	folder
	meanwhile func()
}

func (p pausing) put(ctx context.Context, name string, r io.Reader, size int64, moved func()) error {
	taken := make([]byte, size)
	if _, err := io.ReadFull(r, taken); err != nil {
		return err
	}
	if strings.HasSuffix(name, ".tar") {
		p.meanwhile()
	}
	return p.folder.put(ctx, name, io.MultiReader(bytes.NewReader(taken), r), size, moved)
}

func TestASaveThatIsOvertakenAfterItsLastByteDoesNotAppear(t *testing.T) {
	dir, first := t.TempDir(), store.Attempt{Key: "task", ID: "first"}
	s := store.New(watch(pausing{folder(dir), func() {
		if err := os.WriteFile(filepath.Join(dir, "v1/checkpoints/task.busy"), []byte("second x"), 0o600); err != nil {
			t.Error(err)
		}
	}}, 1))
	if _, err := s.RestoreCheckpoint(t.Context(), first, t.TempDir(), os.Getuid(), os.Getgid()); err != nil {
		t.Fatal(err)
	}
	err := s.SaveCheckpoint(t.Context(), first, t.TempDir(), grant.MiB, nil)
	if _, missing := os.Stat(filepath.Join(dir, "v1/checkpoints/task.tar")); !errors.Is(err, store.ErrSuperseded) || missing == nil {
		t.Errorf("the save gave %v, and its archive %v", err, missing)
	}
}

// dozing stands still between the last read of an archive, which finds the mark its own, and the rename.
type dozing struct {
	folder
	meanwhile func()
}

func (d dozing) Read([]byte) (int, error) {
	d.meanwhile()
	return 0, io.EOF
}

func (d dozing) put(ctx context.Context, name string, r io.Reader, size int64, moved func()) error {
	if store.IsArchive(name) {
		r = io.MultiReader(r, d)
	}
	return d.folder.put(ctx, name, r, size, moved)
}

func TestANodeThatStandsStillJustBeforeItsRenameReplacesNothing(t *testing.T) {
	for _, succeeds := range []bool{false, true} {
		dir, ctx := t.TempDir(), t.Context()
		frozen, later := store.Attempt{Key: "task", ID: "frozen"}, store.Attempt{Key: "task", ID: "later"}
		plain := store.New(watch(folder(dir), 1))
		begin := func(a store.Attempt) (string, error) {
			own := t.TempDir()
			_, err := plain.RestoreCheckpoint(ctx, a, own, os.Getuid(), os.Getgid())
			return own, errors.Join(err, os.WriteFile(filepath.Join(own, "step"), []byte("of-"+a.ID), 0o600))
		}
		overtake := func() error {
			unmarked := os.Remove(filepath.Join(dir, "v1/checkpoints/task.busy")) // It spares the wait for a pulse.
			own, err := begin(later)
			if succeeds {
				return errors.Join(unmarked, err, plain.DiscardCheckpoint(ctx, later))
			}
			return errors.Join(unmarked, err, plain.SaveCheckpoint(ctx, later, own, grant.MiB, nil))
		}
		own, err := begin(frozen)
		overtaken := errors.New("the node never stood still")
		saved := store.New(watch(dozing{folder(dir), func() { overtaken = overtake() }}, 1)).SaveCheckpoint(ctx, frozen, own, grant.MiB, nil)
		if err := errors.Join(err, overtaken); err != nil {
			t.Fatal(err)
		}
		archive, err := os.ReadFile(filepath.Join(dir, "v1/checkpoints/task.tar"))
		if saved == nil || errors.Is(err, fs.ErrNotExist) != succeeds || bytes.Contains(archive, []byte("of-later")) == succeeds {
			t.Errorf("the save gave %v; is the archive the frozen node's? %v", saved, bytes.Contains(archive, []byte("of-frozen")))
		}
		if left, _ := filepath.Glob(filepath.Join(dir, "v1/checkpoints/*.drafts")); len(left) > 0 {
			t.Errorf("%v is left", left)
		}
	}
}
