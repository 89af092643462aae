//go:build linux

package linux_test

import (
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/chore"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// It is not parallel, since a process has only one pace.
func TestEachKindOfWorkForBatchAsksWhatTheServicesCanSpare(t *testing.T) {
	r := open(t, linuxtest.NewNode(t, 1))
	kinds := []string{"copyAll", "keepArchive", "scratch.Remove"}
	var asked sync.Map
	defer chore.Pace(func() float64 {
		for _, kind := range kinds {
			if strings.Contains(string(debug.Stack()), kind) {
				asked.Store(kind, true)
			}
		}
		return 1
	}, func() time.Duration { return 0 })()
	s := shell(`mkdir out; i=0; while [ $i -lt 2000 ]; do : >out/$i; i=$((i+1)); done; dd if=/dev/zero bs=64k count=32`)
	s.Outputs, s.PackOutputs = []string{"out/"}, true
	r.run("busy", s)
	for _, kind := range kinds {
		linuxtest.Eventually(t, kind+" has asked", func() bool {
			_, has := asked.Load(kind)
			return has
		})
	}
}
