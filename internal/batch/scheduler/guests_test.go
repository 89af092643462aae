package scheduler

import (
	"errors"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
)

func TestNoTaskIsSentToTheRoomThatAnotherPoolsContainerHolds(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Grants: []grant.Grant{
		{Node: "moved", Version: grant.Version{Cluster: w.cluster, Epoch: 2, Counter: 1}, Target: cores(1), Amount: cores(1), Allocated: cores(1)},
	}})
	w.submit(jobSpec()(0))
	var broken error
	if w.settle(); len(w.order) > 0 {
		broken = errors.New("a task was sent to a full node")
	}
	knownbug.Shows(t, "moved-node-hides-guests", "sent to a full node", broken)
}
