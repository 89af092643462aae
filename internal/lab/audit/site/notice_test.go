//go:build linux

package site

import (
	"os"
	"os/signal"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNoticeShowsAsSoonAsItIsSentAndNotBefore(t *testing.T) {
	defer signal.Ignore(unix.SIGTERM) // So that the next Notify installs a handler again.
	if err := surviveNotice(); err != nil || hadNotice() {
		t.Fatalf("it showed with no signal, or failed: %v", err)
	}
	if err := unix.Kill(os.Getpid(), unix.SIGTERM); err != nil || !hadNotice() {
		t.Errorf("it did not show: %v", err)
	}
}
