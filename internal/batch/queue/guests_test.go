package queue

import (
	"errors"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/batch/queue/queuetest"
)

func TestNoTaskIsSentToTheRoomThatAnotherPoolsContainerHolds(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Grants: []grant.Grant{
		{Node: "moved", Version: grant.Version{Cluster: w.cluster, Epoch: 2, Counter: 1}, Target: queuetest.Cores(1), Amount: queuetest.Cores(1), Allocated: queuetest.Cores(1)},
	}})
	w.submit(queuetest.JobSpec()(0))
	var broken error
	if w.settle(); len(w.order) > 0 {
		broken = errors.New("a task was sent to a full node")
	}
	knownbug.Shows(t, "moved-node-hides-guests", "sent to a full node", broken)
}
