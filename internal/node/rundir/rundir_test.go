package rundir

import (
	"errors"
	"testing"

	"sublet.example/sublet/container"
)

func TestTheFirstMarkStands(t *testing.T) {
	f := Folder(t.TempDir())
	err := errors.Join(f.SetMark(Killed, container.End{Reason: container.LeaseExpired}), f.SetMark(Killed, container.End{Reason: container.Stopped}))
	if m, _ := f.Mark(Killed); err != nil || m.End.Reason != container.LeaseExpired {
		t.Errorf("got %+v, %v", m, err)
	}
}
