//go:build linux

package linux_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/chore"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// It is not parallel, since a process has only one pace.
func TestANodeTakesNoWorkWhileEndedTasksFilesPileUp(t *testing.T) {
	notEmulated(t)
	r, began := open(t, linuxtest.NewNode(t, 1)), time.Now()
	stopPace := chore.Pace(func() float64 { return 0 }, func() time.Duration { return time.Since(began) })
	defer stopPace()
	for i := range 3 {
		id := container.ID(fmt.Sprint("task", i))
		r.start(id, shell("seq 20000 | xargs touch; echo ready; sleep 1000"))
		r.hear(id, "ready")
	}
	for _, c := range r.containers() {
		r.kill(c.ID, container.Stopped)
	}
	linuxtest.Eventually(t, "it is closed", func() bool { return strings.Contains(r.read().CantStart, "deleting") })
	stopPace()
	linuxtest.Eventually(t, "it has caught up", func() bool { return r.read().CantStart == "" })
}
