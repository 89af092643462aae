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
	self, _ := isRunnable(unix.Gettid())
	if none, _ := isRunnable(-1); !self || none {
		t.Errorf("this thread: %v; one that is not there: %v", self, none)
	}
}
