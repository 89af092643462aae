package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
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

func TestANewBrokerAddsNoEarlierOutageToAGuestsLease(t *testing.T) {
	after := func(outage time.Duration) error {
		w, n := moved(t)
		n.runsForOther("native")
		died := w.now
		w.hosts, w.session, w.other = nil, api.Session{}, api.Session{}
		w.now, w.term = w.now.Add(outage), w.term+1
		w.stamped = w.now
		w.start(1)
		n = n.relink(0, "guest", "native")
		w.run(10 * time.Second)
		at, why := n.due("native")
		equal(t, "the deadline's reason", why, container.LeaseExpired)
		if at.Sub(died) > 38*time.Second {
			return fmt.Errorf("it may outlive its scheduler by %v", at.Sub(died))
		}
		return nil
	}
	if err := after(0); err != nil {
		t.Errorf("with no outage, %v", err)
	}
	knownbug.Shows(t, "outage-lengthens-guests-lease", `by 4\d`, after(10*time.Second))
}
