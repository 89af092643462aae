package scheduler

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestATaskWaitsForANodeThatHeedsItsSpec(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	link := func(epoch grant.Epoch, old bool) {
		w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{
			{Node: "late", Version: grant.Version{Cluster: w.cluster, Epoch: epoch, Counter: 1}, Target: cores(2), Amount: cores(2), BeforeV03: old},
		}})
	}
	link(2, true)
	spec := *jobSpec()(0)
	spec.Files = []container.File{{Path: "/tmp/a", ReadOnly: true}}
	waits, plain := w.submit(&spec), w.submit(jobSpec()(0))
	w.settleFor(time.Minute)
	w.want(waits, Queued, 0)
	w.want(plain, Running, 0)
	if _, why := w.Explain(w.now, waits); !strings.Contains(why, "older than 0.3.0") {
		t.Errorf("it says %q", why)
	}
	link(3, false)
	w.settleFor(2 * lookAgain)
	w.want(waits, Running, 0)
}
