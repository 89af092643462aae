package upstream

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

type lists struct {
	rpc.OperatorServiceClient
	serials []string
}

func (l lists) ListRevoked(context.Context, *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
	return &pb.ListRevokedResponse{Version: pki.ListVersion(l.serials), Serials: l.serials}, nil
}

func TestARevokedBrokerCannotHideItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := pkitest.New(t)
		own, stolen := ca.Credentials(pki.Scheduler, "s", "default"), ca.Credentials(pki.Broker, "stolen").Certificate()
		brokers := &client.Servers[rpc.OperatorServiceClient]{Clients: []rpc.OperatorServiceClient{lists{}, lists{serials: []string{pki.Serial(stolen)}}}}
		go FollowRevoked(t.Context(), own.NewList(), func() *client.Servers[rpc.OperatorServiceClient] { return brokers }, func() {})
		time.Sleep(2*AskEvery + time.Millisecond)
		if !own.Revokes(stolen) {
			t.Error("it still trusts the broker that it follows")
		}
	})
}
