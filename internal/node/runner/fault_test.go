//go:build linux

package runner

import (
	"errors"
	"os"
	"testing"

	"sublet.example/sublet/container"
)

func TestAStartThatLosesItsDiskIsTheNodesFault(t *testing.T) {
	scratch, failure := t.TempDir(), errors.New("no such file or directory")
	reason := func(step func() error) container.Reason { return failedStart(inScratch(scratch, step).Error()).Reason }
	if got := reason(func() error { return failure }); got != container.FailedToStart {
		t.Errorf("on a sound disk it ends as %v", got)
	}
	if got := reason(func() error { return errors.Join(os.Remove(scratch), failure) }); got != container.NodeFault {
		t.Errorf("with its folder gone it ends as %v", got)
	}
}
