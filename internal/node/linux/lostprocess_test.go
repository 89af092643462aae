//go:build linux

package linux_test

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// hog is a process that the kernel kills for its container's memory.
const hog = `(x=x; while :; do x=$x$x; done)`

func openWithStore(t *testing.T) *rig {
	n, shared := newNode(t, 2), newGatedStore(t)
	close(shared.gate)
	n.Containers.Store = shared
	return open(t, n)
}

func checkpointed(key, script string) *container.Spec {
	s := shell(script)
	s.Checkpoint, s.CheckpointKey = "saved", key
	return s
}

func TestWhatTheSurvivorsOfAKillForMemoryCommitIsNotSaved(t *testing.T) {
	r := openWithStore(t)
	for i := range 5 { // The agent may be quicker than the survivors.
		key := fmt.Sprint("task", i)
		r.start(container.ID(key), checkpointed(key, "{ echo part; "+hog+"; } | cat >saved/new && mv saved/new saved/rows; sleep 1000"))
		r.expectEnd(container.ID(key), container.OverMemory, 137)
		if got := r.run(container.ID(key+"-again"), checkpointed(key, "test ! -e saved/rows || cat saved/rows")); got != "" {
			t.Errorf("the next attempt found %q", got)
		}
	}
}

func TestACheckpointFromBeforeAKillForMemoryIsSaved(t *testing.T) {
	r := openWithStore(t)
	r.start("first", checkpointed("task", "echo whole >saved/rows; sleep 8; "+hog+"; sleep 1000"))
	r.expectEnd("first", container.OverMemory, 137)
	if got := r.run("second", checkpointed("task", "cat saved/rows")); got != "whole\n" {
		t.Errorf("the next attempt found %q", got)
	}
}

func TestAnExecThatLosesAProcessToAKillForMemoryDoesNotSucceed(t *testing.T) {
	r := open(t, newNode(t, 2))
	for i := range 5 {
		id := container.ID(fmt.Sprint("task", i))
		r.idle(id, shell(":"))
		command := execScript(hog + " | cat")
		command.Argv = command.Argv[1:]
		if code, _ := r.finish(r.exec(id, command)); code != 137 {
			t.Errorf("it exited with %d", code)
		}
		r.expectEnd(id, container.OverMemory, 137)
	}
}

func TestANoticeReachesAShellBeforeItCanTakeItsNextStep(t *testing.T) {
	n := newNode(t, 2)
	n.Containers.PIDs = 512
	r := open(t, n)
	s := spec(256*grant.MiB, "sh", "-c", "exec 2>/dev/null; for i in $(seq 100); do (sh -c ': >up$0; exec sleep 1000' $i; echo next) & done; "+
		"until test $(ls up* | wc -l) = 100; do sleep 0.1; done; echo ready; wait")
	s.Notice = time.Minute
	r.start("task", s)
	r.hear("task", "ready")
	r.with(func() { r.h.Warn("task", container.End{Reason: container.Drained}) })
	if _, got := r.output("task"); got != "ready\n" {
		t.Errorf("it wrote %q", got)
	}
}
