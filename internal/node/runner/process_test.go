//go:build linux

package runner

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAThreadThatReadsItsOwnStateIsRunnable(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self, _ := readStatus(unix.Gettid())
	if _, there := readStatus(-1); self.state != running || self.root != (unix.Getuid() == 0) || there {
		t.Errorf("this thread: %+v; one that is not there: %v", self, there)
	}
}
