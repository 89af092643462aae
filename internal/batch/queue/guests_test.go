package queue

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
)

func TestNoTaskIsSentToTheRoomThatAnotherPoolsContainerHolds(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	lend := func(guests grant.Resources) {
		w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Grants: []grant.Grant{{
			Node: "moved", Version: grant.Version{Cluster: w.cluster, Epoch: 2, Counter: 1}, Target: queuetest.Cores(1), Amount: queuetest.Cores(1), Allocated: guests, Guests: guests,
		}}})
	}
	lend(queuetest.Cores(1))
	id := w.submit(queuetest.JobSpec()(0))
	if w.settle(); len(w.order) > 0 {
		t.Error("a task was sent to a full node")
	}
	lend(grant.Resources{})
	w.settle()
	w.want(id, Running, 0)
}
