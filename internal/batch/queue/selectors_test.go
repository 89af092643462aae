package queue

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

var ssd = map[string]string{"disk": "ssd"}

// lend gives a node a link and some cores.
func (w *world) lend(node string, epoch grant.Epoch, n int) { w.lendWith(node, epoch, n, nil) }

func (w *world) lendWith(node string, epoch grant.Epoch, n int, labels map[string]string) {
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{{
		Node: node, Version: grant.Version{Cluster: w.cluster, Epoch: epoch, Counter: 1}, Target: queuetest.Cores(n), Amount: queuetest.Cores(n),
		Level: grant.CurrentLevel, Labels: grant.LabelsOf(labels),
	}}})
	w.settle()
}

func (w *world) selectSSD(job TaskID, tasks int) {
	for i := range TaskID(tasks) {
		spec := *w.specs[job+i]
		spec.NodeSelector = ssd
		w.specs[job+i] = &spec
	}
}

func TestATeamKeepsItsTurnAndItsOrderOnTheNodesThatItSelects(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	red, plain := w.submitJob(&pb.Job{Team: "red", Tasks: 8}), w.submitJob(&pb.Job{Team: DefaultTeam, Tasks: 8})
	w.selectSSD(red, 8)
	w.lend("first", 2, 3)
	w.lendWith("second", 3, 2, ssd)
	expect := func(job TaskID, running int) {
		t.Helper()
		for i := range 8 {
			w.want(job+TaskID(i), map[bool]State{true: Running, false: Queued}[i < running], 0)
		}
	}
	expect(red, 2)
	expect(plain, 3)
	w.lendWith("first", 4, 4, ssd)
	expect(red, 3)
}

func TestATeamsOtherTasksRunWhileOneWaitsForALabel(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	picky := w.submitJob(&pb.Job{Team: "red", Tasks: 1})
	w.selectSSD(picky, 1)
	w.lend("plain", 2, 1)
	plain := w.submitJob(&pb.Job{Team: "red", Tasks: 2})
	w.settleFor(time.Minute)
	w.want(plain, Running, 0)
	w.want(picky, Queued, 0)
	if w.want(plain+1, Queued, 0); w.held.len() > 0 {
		t.Errorf("%d specs are still held", w.held.len())
	}
}
