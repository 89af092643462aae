package scheduler

import (
	"errors"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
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

func TestATeamKeepsItsTurnAndItsOrderOnTheUpgradedNodes(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	lend := func(node string, epoch grant.Epoch, n int, old bool) {
		w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{
			{Node: node, Version: grant.Version{Cluster: w.cluster, Epoch: epoch, Counter: 1}, Target: cores(n), Amount: cores(n), BeforeV03: old},
		}})
		w.settle()
	}
	red, plain := w.submitJob(&pb.Job{Team: "red", Tasks: 8}), w.submitJob(&pb.Job{Team: DefaultTeam, Tasks: 8})
	lend("old", 2, 3, true)
	if _, why := w.Explain(w.now, red); !strings.Contains(why, "older than 0.3.0") {
		t.Errorf("it says %q", why)
	}
	lend("new", 3, 2, false)
	expect := func(job TaskID, running int) {
		t.Helper()
		for i := range 8 {
			w.want(job+TaskID(i), map[bool]State{true: Running, false: Queued}[i < running], 0)
		}
	}
	expect(red, 2)
	expect(plain, 3)
	lend("old", 4, 4, false)
	expect(red, 3)
}

func TestATeamsImagesRunOnAnOlderNodeWhileItsBareCommandWaits(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	w.submitJob(&pb.Job{Team: "red", Tasks: 1})
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{
		{Node: "old", Version: grant.Version{Cluster: w.cluster, Epoch: 2, Counter: 1}, Target: cores(2), Amount: cores(2), BeforeV03: true},
	}})
	w.settle()
	image := w.submitJob(&pb.Job{Team: "red", Tasks: 1})
	spec := *w.specs[image]
	spec.Image, w.specs[image] = "worker", &spec
	w.settleFor(time.Minute)
	var waits error
	if w.task(image).State == Queued {
		waits = errors.New("the image waits too")
	}
	knownbug.Shows(t, "one-command-bars-older-nodes", "waits too", waits)
}
