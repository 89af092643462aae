//go:build linux

package runner

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"
	"time"

	"sublet.example/sublet/mono"
)

func TestALongGapBetweenStampsIsAFault(t *testing.T) {
	at, state := Layout{RunDir: t.TempDir()}, t.TempDir()
	if err := os.Mkdir(filepath.Join(state, scratchDir), 0o700); err != nil {
		t.Fatal(err)
	}
	for _, stamp := range []struct {
		second int
		fault  bool
	}{{100, false}, {119, false}, {101, false}, {138, false}, {160, true}, {161, false}} { // The third stood still on its way.
		before, _ := at.lastDiskFault()
		if err := at.stampDisk(state, func() mono.Time { return mono.Time(time.Duration(stamp.second) * time.Second) }); err != nil {
			t.Fatal(err)
		}
		if fault := at.diskFaultSince(before); (fault != nil) != stamp.fault {
			t.Errorf("at %d s, the fault is %v", stamp.second, fault)
		}
	}
}

func TestALowDiskCostsAKilledContainerNothingAndHidesNoWorseFault(t *testing.T) {
	r, task, _ := exitedTask(t, "text")
	if err := cmp.Or(os.Truncate(task.folder.path(exitFile), 0), r.at.setMargin(1<<60), r.checkScratch(task)); err != nil {
		t.Fatal(err)
	}
	if err := cmp.Or(os.Truncate(r.cfg.scratch(diskStampFile), 0), r.at.StampDisk(r.cfg.StateDir)); err != nil {
		t.Fatal(err)
	}
	if r.checkScratch(task) == nil {
		t.Error("a snapshot that was put back went unseen")
	}
}
