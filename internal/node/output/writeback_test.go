//go:build linux

package output

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

func TestAStreamIsCopiedNoFasterThanItsDiskTakesIt(t *testing.T) {
	l := &idleLogs(t.TempDir()).Begin("c").stdout
	l.segment = 1 << 30
	t.Cleanup(func() { _, _ = l.awaitWriteBackLocked(), l.file.Close() })
	for piece, written := make([]byte, widePipe), 0; written < 8*writeBackEvery; written += len(piece) {
		if err := l.writeLocked(piece); err != nil {
			t.Fatal(err)
		}
		expectWritten(t, l.file.Name(), written)
	}
}

func TestAKeptFileIsCopiedNoFasterThanItsDiskTakesIt(t *testing.T) {
	as := filepath.Join(t.TempDir(), "kept")
	if err := writeAs(as, alwaysFits, func(to *yielding) (err error) {
		for piece, written := make([]byte, widePipe), 0; err == nil && written < 8*writeBackEvery; written += len(piece) {
			_, err = to.Write(piece)
			expectWritten(t, as+".new", written)
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
}

func expectWritten(t *testing.T, path string, written int) {
	t.Helper()
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	var cache unix.Cachestat_t
	if err := unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &cache, 0); err != nil {
		t.Skipf("this test needs Linux 6.5: %v", err)
	}
	const largestFolio = 2 << 20
	if unwritten := int(max(cache.Dirty, cache.Writeback)) * os.Getpagesize(); unwritten > 2*writeBackEvery+largestFolio {
		t.Fatalf("%v of %v are not on the disk", grant.Bytes(unwritten), grant.Bytes(written))
	}
}
