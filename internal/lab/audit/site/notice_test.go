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
	handled := make(chan os.Signal, 1)
	signal.Notify(handled, unix.SIGTERM)
	if err := surviveNotice(); err != nil || hadNotice() {
		t.Fatalf("it showed with no signal, or failed: %v", err)
	}
	if err := unix.Kill(os.Getpid(), unix.SIGTERM); err != nil || !hadNotice() {
		t.Fatalf("it did not show: %v", err)
	}
	<-handled // A handler that runs in the middle of Ignore ends the process.
}
