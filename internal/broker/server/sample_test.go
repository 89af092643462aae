package server

import (
	"testing"

	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestOnlyTheFirstBrokerAsksAllOthersForTheCharts(t *testing.T) {
	c := newCluster(t, 3)
	for _, b := range c.brokers {
		c.addNodes(1, nil, b)
	}
	asker := newPeers(&c.brokers[2].Options)
	defer asker.transport.CloseIdleConnections()
	gathers := func(b *testBroker, nodes uint32) bool {
		status, err := asker.at(b.Listener.Addr().String()).GetStatus(t.Context(), &pb.GetStatusRequest{Sample: true})
		return err == nil && len(status.GetBrokers()) == 0 && status.GetTotals().GetNodes() == nodes
	}
	c.eventually("the first gathers, and the second does not", func() bool { return gathers(c.brokers[0], 3) && !gathers(c.brokers[1], 3) })
	c.brokers[0].stop()
	c.eventually("the second takes over", func() bool { return gathers(c.brokers[1], 2) || gathers(c.brokers[1], 3) })
}
