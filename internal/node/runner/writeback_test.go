//go:build linux

package runner

import (
	"os"
	"testing"
	"time"
)

func TestADiskIsWatchedUntilItsNodeIsIdle(t *testing.T) {
	r, _, _ := exitedTask(t, "text")
	if r.writes.overlay == nil && os.Getenv("SUBLET_TEST_KERNEL") == "" {
		t.Skip("this test needs root, and a file system that can be under an overlay")
	}
	if left, _ := os.ReadDir(r.cfg.scratch("")); r.writes.overlay.Sync() != nil || len(left) != 2 { // The container's, and the stamp.
		t.Errorf("the watch gives %v, and left %v", r.writes.overlay.Sync(), left)
	}
	r.logs = idleLogs(t.TempDir())
	for began := time.Now(); r.writes.begun.Load() && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		r.StampDisk()
	}
	if r.writes.overlay != nil {
		t.Error("the disk is still held")
	}
}
