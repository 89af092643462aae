package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestEachContainerWaitsForItsOwnPatienceOrElseItsPools(t *testing.T) {
	n := warmNode()
	n.in.Sharing = grant.Sharing{Patience: 10 * time.Minute}
	for id, patience := range map[container.ID]time.Duration{"hasty": 3 * time.Minute, "plain": 0, "patient": 20 * time.Minute} {
		_ = n.Start(id, &container.Spec{Request: size(4, 1), Patience: patience})
	}
	n.run(2 * time.Minute)
	surge := n.Now
	n.spike(31.5, 21*time.Minute)
	for id, want := range map[container.ID]time.Duration{"hasty": 3 * time.Minute, "plain": 10 * time.Minute, "patient": 20 * time.Minute} {
		k := n.Find(id)
		if waited := k.Since.Sub(surge); k.Phase != host.Gone || waited > want || waited < want-30*time.Second {
			t.Errorf("%s is in phase %d since %v into the surge", id, k.Phase, waited)
		}
	}
}

func TestOnlyAPatienceThatNobodyStatedGrowsWithTheWorkThatAKillWouldLose(t *testing.T) {
	for name, c := range map[string]struct {
		own, want time.Duration
		asleep    bool
	}{
		"it has worked for four minutes": {want: 30 * time.Minute},
		"it has mostly slept for those":  {want: 14 * time.Minute, asleep: true},
		"it states its own":              {own: 10 * time.Minute, want: 10 * time.Minute},
	} {
		n := warmNode()
		n.in.Sharing, n.Asleep = grant.DefaultSharing, c.asleep
		_ = n.Start("a", &container.Spec{Request: size(4, 1), Patience: c.own})
		n.run(4 * time.Minute)
		surge := n.Now
		n.Asleep = false
		n.spike(32, c.want+time.Minute)
		if k := n.Find("a"); k.Phase != host.Gone || k.Since.Sub(surge) > c.want || k.Since.Sub(surge) < c.want-30*time.Second {
			t.Errorf("%s: it is in phase %d since %v into the surge", name, k.Phase, k.Since.Sub(surge))
		}
	}
}
