//go:build linux

package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/scratch"
)

func TestDeletingScratchSpaceTakesAtMostHalfOfTheIdleCPU(t *testing.T) {
	skipIfEmulated(t)
	c := newCluster(t, 1)
	c.launch()
	c.load("many", 64*grant.MiB, "say=ready")
	dir := filepath.Join(c.StateDir, scratch.Dir, "many")
	for i := range 60_000 {
		sure(0, os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), nil, 0o600))
	}
	used := func() float64 { return sure(sure(procfs.NewProc(c.agent.Process.Pid)).Stat()).CPUTime() }
	began, before := time.Now(), used()
	c.with(func() { c.send(&link.Order{Stops: []container.ID{"many"}}) })
	linuxtest.Patiently(t, "its files are gone", func() bool {
		_, err := os.Stat(dir)
		return err != nil
	})
	const ticks = 0.04 // CPU time is counted coarsely.
	if cpu, took := used()-before, time.Since(began); cpu > took.Seconds()/2+ticks {
		t.Errorf("on a node of one core, the agent used %.2f core-seconds in %v", cpu, took)
	}
}
