//go:build linux

package linux_test

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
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
		for <-shared.reached != id { // The upload of the last one may come again.
		}
		if left := r.get(id).Deadline; left != 0 {
			t.Errorf("it has exited, and still has a deadline of %v", left)
		}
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

func TestACheckpointThatAnotherMountWouldCoverIsRefused(t *testing.T) {
	n, shared := newNode(t, 1), newGatedStore(t)
	close(shared.gate)
	n.Containers.Store = shared
	r := open(t, n)
	for id, folder := range map[container.ID]string{"shared": n.File("saved"), "memory": "/dev/shm/saved"} {
		s := shell("true")
		s.Checkpoint = folder
		r.start(id, s)
		if end := r.end(id); end.Reason != container.FailedToStart || !strings.Contains(end.Detail, "checkpoint") {
			t.Errorf("with its checkpoint in %s, it ended as %+v", folder, end)
		}
	}
}

// stopWithCheckpoint ends a container that has written its checkpoint.
func (r *rig) stopWithCheckpoint(why container.Reason) {
	s := shell("echo 7 >saved/step; echo ready; sleep 1000")
	s.Checkpoint = "saved"
	r.start("task", s)
	r.hear("task", "ready")
	r.kill("task", why)
	if end := r.end("task"); !end.SavesCheckpoint {
		r.t.Errorf("its end does not say that a save follows: %+v", end)
	}
}

func TestAnAgentThatStopsAfterADrainSavesTheCheckpointsFirst(t *testing.T) {
	n, shared := newNode(t, 1), newGatedStore(t)
	n.Containers.Store = shared
	r := open(t, n)
	r.stopWithCheckpoint(container.Drained)
	time.AfterFunc(7*time.Second, func() { close(shared.gate) })
	r.leave()
	select {
	case <-shared.gate:
	default:
		t.Fatal("it left while the store was busy")
	}
	next := store.Attempt{Key: "task", ID: "next", Lapsed: func() bool { return false }}
	if restored, err := shared.RestoreCheckpoint(t.Context(), next, "", store.Folder{Path: t.TempDir()}); !restored.Found {
		t.Error("there is no checkpoint", err)
	}
}

func TestTheOutputOfATaskThatPassesItsOwnLimitIsOfferedToItsScheduler(t *testing.T) {
	r := open(t, newNode(t, 1))
	for why, want := range map[container.Reason]bool{container.PastDeadline: true, container.OverDisk: true, container.ReclaimedCPU: false} {
		id := container.ID(why.String())
		r.start(id, shell("echo ready; sleep 1000"))
		r.hear(id, "ready")
		r.kill(id, why)
		if end := r.end(id); end.OutputOnNode != want {
			t.Errorf("got %+v", end)
		}
	}
}

func TestStoredOutputIsOfThePoolThatItsContainerStartedIn(t *testing.T) {
	n, shared, pool := newNode(t, 1), newGatedStore(t), "first"
	close(shared.gate)
	n.Containers.Store, n.Containers.Pool = shared, func() string { return pool }
	r := open(t, n)
	r.load("task", 64*grant.MiB, "say=ready", "await="+n.File("moved"), "exit=0")
	pool = "second"
	n.Signal("moved")
	r.expectEnd("task", container.Exited, 0)
	if got, err := shared.PoolOf(t.Context(), "task"); got != "first" {
		t.Errorf("it is of the pool %q: %v", got, err)
	}
}
