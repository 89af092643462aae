package upstream

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/client"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// narrow is a broker that no request of over so many bytes reaches.
type narrow struct {
	rpc.OperatorServiceClient
	largest int
}

func (n narrow) ListRevoked(ctx context.Context, r *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
	if proto.Size(r) > n.largest {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &pb.ListRevokedResponse{Brokers: []string{"a:1", "b:1"}}, nil
}

func contactWith(t *testing.T, broker narrow) *Contact {
	c, brokers := new(Contact), &client.Servers[rpc.OperatorServiceClient]{Clients: []rpc.OperatorServiceClient{broker}}
	go c.keep(t.Context(), func() *client.Servers[rpc.OperatorServiceClient] { return brokers })
	time.Sleep(time.Minute)
	return c
}

func TestABrokerThatOnlySmallPacketsReachIsNotHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for largest, want := range map[int]bool{1500: false, 8900: false, 1 << 20: true} {
			if heard := contactWith(t, narrow{largest: largest}).HeardAt() != 0; heard != want {
				t.Errorf("where %d bytes pass, heard is %v", largest, heard)
			}
		}
	})
}

func TestBrokersAreLearnedWithoutASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := client.Options{Brokers: []string{"b:1"}, Learned: contactWith(t, narrow{largest: 1 << 20}).Brokers}
		if got := withoutSession(&o); !slices.Equal(got, []string{"b:1", "a:1"}) {
			t.Errorf("it would ask %v", got)
		}
	})
}
