//go:build linux

package linux_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux"
)

// risingFloor makes a disk short without filling it.
type risingFloor struct{ disk atomic.Int64 }

func (f *risingFloor) Find() (linux.Findings, error) {
	return linux.Floor{Disk: grant.Bytes(f.disk.Load())}.Find()
}

func TestAShortDiskIsLaidToTheContainerThatHoldsIt(t *testing.T) {
	var floor risingFloor
	r := openWith(t, newNode(t, 2), &floor)
	r.load("neighbour", 64*grant.MiB)
	r.load("filler", 64*grant.MiB, "cache=8Mi")
	floor.disk.Store(1 << 50)
	r.until("the node closes", func() bool { return strings.Contains(r.sample.Closed, "the disk of") })
	for id, named := range map[container.ID]bool{"neighbour": false, "filler": true} {
		r.kill(id, container.NodeFault)
		if end := r.end(id); end.Reason != container.NodeFault || (end.Cause == container.CauseFilledDisk) != named {
			t.Errorf("%s ended as %+v", id, end)
		}
	}
}
