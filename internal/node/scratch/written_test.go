//go:build linux

package scratch

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

func TestRoomThatIsSetAsideAheadOfAWriterIsNotHeldAgainstIt(t *testing.T) {
	const written, bound = 3 * grant.MiB, 4 * grant.MiB
	for setAside, over := range map[grant.Bytes]bool{2 * written: false, 4 * written: true} {
		dir := t.TempDir()
		f, err := os.Create(filepath.Join(dir, "data"))
		if _, unwritten := f.Write(make([]byte, written)); errors.Join(err, unwritten) != nil {
			t.Fatal(err, unwritten)
		}
		defer f.Close()
		if err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, int64(setAside)); err != nil {
			t.Skip("this file system sets no room aside:", err)
		}
		if held, err := measureTree(dir, 0, bound, func() {}); (err != nil) != over || held.Bytes < setAside {
			t.Errorf("with %v in all, it holds %v: %v", setAside, held.Bytes, err)
		}
	}
}
