package bucket

import (
	"bytes"
	"context"
	"errors"
	"io"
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
	err := s.SaveCheckpoint(t.Context(), first, t.TempDir(), grant.MiB)
	if _, missing := os.Stat(filepath.Join(dir, "v1/checkpoints/task.tar")); !errors.Is(err, store.ErrSuperseded) || missing == nil {
		t.Errorf("the save gave %v, and its archive %v", err, missing)
	}
}
