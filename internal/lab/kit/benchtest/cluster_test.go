package benchtest_test

import (
	"testing"

	"sublet.example/sublet/internal/lab/kit/benchtest"
)

func TestNodesLinkAgainAfterEveryBrokerRestarts(t *testing.T) {
	c := benchtest.Start(t, benchtest.Options{Brokers: 3, Nodes: 9})
	for broker := range c.Brokers {
		c.Stop(broker)
	}
	c.Await("the links to end", func() bool { return c.Fleet.Census().Linked == 0 })
	for broker := range c.Brokers {
		c.Restart(broker)
	}
	c.Await("the nodes to link again", func() bool { return c.Fleet.Census().Linked == 9 })
}
