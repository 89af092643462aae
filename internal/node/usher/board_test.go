//go:build linux

package usher

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// Go signals its own threads, to preempt them.
func TestSignalsDoNotKeepABoardFromOpening(t *testing.T) {
	dir, err := os.MkdirTemp("/dev/shm", "sublet-test") //nolint:usetesting // It must be a tmpfs.
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(dir)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, done := unix.Gettid(), make(chan struct{})
	go func() {
		defer close(done)
		for range 20000 {
			_ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG)
		}
	}()
	defer func() { <-done }()
	for i := range 100 {
		board, err := OpenBoard(filepath.Join(dir, strconv.Itoa(i)))
		if err != nil {
			t.Fatal(err)
		}
		_ = board.Close()
	}
}
