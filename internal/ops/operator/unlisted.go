package operator

import (
	"context"
	"slices"
	"sync"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// Unlisted asks each of the client's brokers that a status does not list, and returns those that are not ready.
// The ledger soon forgets a failed broker that is not its member, so only the client knows that there should be one.
func (c *Client) Unlisted(ctx context.Context, status *pb.GetStatusResponse) []*pb.BrokerStatus {
	ctx, cancel := context.WithTimeout(ctx, client.CallTimeout)
	defer cancel()
	failed := make([]*pb.BrokerStatus, len(c.brokers.Clients))
	var asks sync.WaitGroup
	for i, b := range c.brokers.Clients {
		if len(failed) == 1 || slices.ContainsFunc(status.GetBrokers(), func(s *pb.BrokerStatus) bool { return s.GetAddress() == b.Address }) {
			continue
		}
		asks.Go(func() {
			own, err := b.GetStatus(ctx, &pb.GetStatusRequest{})
			named := func(s *pb.BrokerStatus) bool { return s.GetName() == own.GetAnsweredBy() }
			if err != nil {
				failed[i] = &pb.BrokerStatus{Name: b.Address, Address: b.Address, Problem: Message(err) + "; if it is gone for good, take it out of --brokers"}
			} else if at := slices.IndexFunc(own.GetBrokers(), named); at >= 0 && explain.Doubtful(own) && !slices.ContainsFunc(status.GetBrokers(), named) {
				failed[i] = own.GetBrokers()[at]
			}
		})
	}
	asks.Wait()
	return slices.DeleteFunc(failed, func(s *pb.BrokerStatus) bool { return s == nil })
}
