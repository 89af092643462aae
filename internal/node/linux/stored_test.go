//go:build linux

package linux_test

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAnExitIsNeverReportedWithoutItsOutputInTheStore(t *testing.T) {
	n, shared := newNode(t, 1), newGatedStore(t)
	defer close(shared.gate)
	n.Containers.Store = shared
	r := open(t, n)
	for kill, want := range map[container.Reason]container.Reason{container.Stopped: container.Stopped, container.PastDeadline: container.NodeFault} {
		id, s := container.ID(kill.String()), shell("echo 42")
		s.Deadline = time.Hour
		r.start(id, s)
		linuxtest.Eventually(t, "the deadline of a command that has exited is lifted", func() bool { return r.get(id).Deadline == 0 })
		r.kill(id, kill)
		r.expectEnd(id, want, 137)
	}
}

func TestTheSpecsFilesDoNotReplaceWhatACheckpointSaved(t *testing.T) {
	n, shared := newNode(t, 1), newGatedStore(t)
	close(shared.gate)
	n.Containers.Store = shared
	r := open(t, n)
	s := shell("cat saved/step other; echo 7 >saved/step; exit 1")
	s.Checkpoint, s.CheckpointKey = "saved", "task"
	s.Files = []container.File{{Path: "saved/step", Content: []byte("0\n")}, {Path: "other", Content: []byte("x")}}
	for _, attempt := range [][2]string{{"first", "0\nx"}, {"second", "7\nx"}} {
		r.start(container.ID(attempt[0]), s)
		if _, got := r.output(container.ID(attempt[0])); got != attempt[1] {
			t.Errorf("the %s attempt found %q", attempt[0], got)
		}
	}
}
