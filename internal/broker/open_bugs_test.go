package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestAPreviewOfThePolicyInForceShowsNoChangeInAPoolWithNoScheduler(t *testing.T) {
	w := newWorld(t, 1)
	w.setPolicy("pools: [{name: unserved, match: {zone: a}}]")
	h := hello("n")
	h.Labels, h.Pools = map[string]string{"zone": "a"}, []string{"unserved"}
	n := w.connect(0, h)
	w.run(time.Minute)
	impact := n.host.Preview(n.host.policy, w.wall())[0]
	equal(t, "the pool's nodes", impact.Nodes, 1)
	var broken error
	if impact.After != impact.Before {
		broken = fmt.Errorf("it goes from %v cores to %v", impact.Before.CPU, impact.After.CPU)
	}
	knownbug.Shows(t, "preview-assumes-a-scheduler", "from 0 cores to 16$", broken)
}
