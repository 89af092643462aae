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
	n.d.Sharing = grant.DefaultSharing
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
