package queue

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// lend gives a node a link and some cores. An old one is of 0.3.0.
func (w *world) lend(node string, epoch grant.Epoch, n int, old bool) {
	level := map[bool]grant.Level{true: grant.Level030, false: grant.CurrentLevel}[old]
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{
		{Node: node, Version: grant.Version{Cluster: w.cluster, Epoch: epoch, Counter: 1}, Target: queuetest.Cores(n), Amount: queuetest.Cores(n), Level: level},
	}})
	w.settle()
}

// needNewNodes gives a job's tasks a field that an old node would ignore.
func (w *world) needNewNodes(job TaskID, tasks int) {
	for i := range TaskID(tasks) {
		spec := *w.specs[job+i]
		spec.StreamStdin = true
		w.specs[job+i] = &spec
	}
}

func TestATaskWaitsForANodeThatHeedsItsSpec(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	w.lend("late", 2, 2, true)
	spec := *queuetest.JobSpec()(0)
	spec.StreamStdin = true
	waits, plain := w.submit(&spec), w.submit(queuetest.JobSpec()(0))
	w.settleFor(time.Minute)
	w.want(waits, Queued, 0)
	w.want(plain, Running, 0)
	if _, why := w.Explain(w.now, waits); !strings.Contains(why, "older than this scheduler") {
		t.Errorf("it says %q", why)
	}
	w.lend("late", 3, 2, false)
	w.settleFor(2 * lookAgain)
	w.want(waits, Running, 0)
}

func TestATeamKeepsItsTurnAndItsOrderOnTheUpgradedNodes(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	red, plain := w.submitJob(&pb.Job{Team: "red", Tasks: 8}), w.submitJob(&pb.Job{Team: DefaultTeam, Tasks: 8})
	w.needNewNodes(red, 8)
	w.lend("old", 2, 3, true)
	if _, why := w.Explain(w.now, red); !strings.Contains(why, "older than this scheduler") {
		t.Errorf("it says %q", why)
	}
	w.lend("new", 3, 2, false)
	expect := func(job TaskID, running int) {
		t.Helper()
		for i := range 8 {
			w.want(job+TaskID(i), map[bool]State{true: Running, false: Queued}[i < running], 0)
		}
	}
	expect(red, 2)
	expect(plain, 3)
	w.lend("old", 4, 4, false)
	expect(red, 3)
}

func TestATeamsOtherTasksRunOnAnOlderNodeWhileOneWaits(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	command := w.submitJob(&pb.Job{Team: "red", Tasks: 1})
	w.needNewNodes(command, 1)
	w.lend("old", 2, 1, true)
	plain := w.submitJob(&pb.Job{Team: "red", Tasks: 2})
	w.settleFor(time.Minute)
	w.want(plain, Running, 0)
	for id, old := range map[TaskID]bool{command: true, plain + 1: false} {
		w.want(id, Queued, 0)
		if _, why := w.Explain(w.now, id); (why == tooOld) != old {
			t.Errorf("task %d says %q", id, why)
		}
	}
	if w.held.len() > 0 {
		t.Errorf("%d specs are still held", w.held.len())
	}
}

func TestAnIndexInAnOutputIsNewerThanTheThirdRelease(t *testing.T) {
	for name, want := range map[string]string{"part.csv": "", "part-{index}.csv": "spec.outputs"} {
		m := queuetest.ArrayOf(2)
		if m.Spec.Outputs = []string{name}; NewerField(m) != want {
			t.Errorf("with the output %s, 0.3.0 would ignore %q", name, NewerField(m))
		}
	}
}
