package queue

import (
	"maps"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
)

func (w *world) lendIn(zone, disk string, epoch grant.Epoch, cores int) {
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{{
		Node: zone + "-" + disk, Version: grant.Version{Cluster: w.cluster, Epoch: epoch, Counter: 1}, Level: grant.CurrentLevel,
		Target: queuetest.Cores(cores), Amount: queuetest.Cores(cores), Labels: grant.LabelsOf(map[string]string{grant.ZoneLabel: zone, "disk": disk}),
	}}})
	w.settle()
}

func TestATaskWaitsForANodeWithItsLabelsAndHoldsUpNoOther(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	w.lendIn("east", "hdd", 2, 8)
	spec := *queuetest.JobSpec()(0)
	spec.NodeSelector = map[string]string{"disk": "ssd"}
	selects, plain := w.submit(&spec), w.submit(queuetest.JobSpec()(0))
	w.settleFor(time.Minute)
	w.want(selects, Queued, 0)
	w.want(plain, Running, 0)
	if _, why := w.Explain(w.now, selects); !strings.Contains(why, "disk=ssd") {
		t.Errorf("it says %q", why)
	}
	w.lendIn("east", "ssd", 3, 1)
	w.want(selects, Running, 0)
	if node := w.tasks.get(selects).Node; node != "east-ssd" {
		t.Errorf("it runs on %s", node)
	}
}

func TestTasksSpreadOverTheZonesThatHaveRoom(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	w.lendIn("east", "ssd", 2, 100)
	w.lendIn("west", "ssd", 3, 6)
	w.lendIn("north", "ssd", 4, 1)
	w.lendIn("south", "hdd", 5, 200)
	spec := *queuetest.JobSpec()(0)
	spec.NodeSelector, spec.SpreadZones = map[string]string{"disk": "ssd"}, true
	ran := map[string]int{}
	for range 12 {
		id := w.submit(&spec)
		w.settle()
		w.want(id, Running, 0)
		ran[w.tasks.get(id).Node]++
	}
	if !maps.Equal(ran, map[string]int{"east-ssd": 7, "west-ssd": 4, "north-ssd": 1}) {
		t.Errorf("they ran on %v", ran)
	}
}
