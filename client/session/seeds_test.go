package session

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/api"
)

// openNet notes where sessions are asked for.
type openNet struct {
	Net
	asked []string
}

func (n *openNet) Open(_ Tag, address string, _ api.Open) { n.asked = append(n.asked, address) }

func TestASessionIsSoughtAtEveryBrokerThatWasLearned(t *testing.T) {
	r := openRig(t)
	c := r.Core
	c.list(r.now, r.ledgerStamp(), []api.Broker{{Address: "of the last session"}})
	net := &openNet{Net: c.net}
	c.net, c.config.Learned = net, func() []string { return []string{"from elsewhere"} }
	c.Fenced(r.now, c.session)
	for range 20 {
		r.now = r.now.Add(time.Minute)
		c.Step(r.now)
	}
	for _, want := range []string{c.config.Seeds[0], "of the last session", "from elsewhere"} {
		if !slices.Contains(net.asked, want) {
			t.Errorf("the broker %q was never asked", want)
		}
	}
}
