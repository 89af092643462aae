//go:build linux

package output

import (
	"os"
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
		var cache unix.Cachestat_t
		if err := unix.Cachestat(uint(l.file.Fd()), &unix.CachestatRange{}, &cache, 0); err != nil {
			t.Skipf("this test needs Linux 6.5: %v", err)
		}
		const largestFolio = 2 << 20
		if unwritten := int(max(cache.Dirty, cache.Writeback)) * os.Getpagesize(); unwritten > 2*writeBackEvery+largestFolio {
			t.Fatalf("%v of %v are not on the disk", grant.Bytes(unwritten), grant.Bytes(written))
		}
	}
}
