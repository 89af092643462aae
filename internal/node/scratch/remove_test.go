//go:build linux

package scratch

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestARemovalHarmsNothingThatIsLinkedOrOpenElsewhere(t *testing.T) {
	outside, content := t.TempDir(), make([]byte, 2*cutAtOnce+1)
	dir := filepath.Join(outside, "scratch")
	in, out := func(name string) string { return filepath.Join(dir, "a", name) }, func(name string) string { return filepath.Join(outside, name) }
	err := os.MkdirAll(in("b"), 0o700)
	for _, path := range []string{in("b/plain"), in("linked"), in("open"), out("target")} {
		err = errors.Join(err, os.WriteFile(path, content, 0o600))
	}
	open, unopened := os.Open(in("open"))
	err = errors.Join(err, unopened, os.Link(in("linked"), out("kept")), os.Symlink(out("target"), in("file")), os.Symlink(outside, in("folder")))
	if err := errors.Join(err, Remove(dir, func() bool { return true })); err != nil {
		t.Fatal(err)
	}
	defer open.Close()
	if _, err := os.Stat(in("b/plain")); err != nil {
		t.Error("it did not give up:", err)
	}
	err = Remove(dir, func() bool { return false })
	if _, left := os.Stat(dir); err != nil || !errors.Is(left, fs.ErrNotExist) {
		t.Errorf("the folder stays: %v, %v", err, left)
	}
	kept, _ := os.ReadFile(out("kept"))
	target, _ := os.ReadFile(out("target"))
	read, _ := io.ReadAll(open)
	if len(kept) != len(content) || len(target) != len(content) || len(read) != len(content) {
		t.Errorf("a second link has %d bytes, a link's target %d, and an open file %d", len(kept), len(target), len(read))
	}
}
