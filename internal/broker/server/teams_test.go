package server

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestOnlyABrokerThatHasTheLedgerGivesTeams(t *testing.T) {
	c := newCluster(t, 1)
	s, request := c.as(c.brokers[0], pki.Scheduler, "default"), &pb.GetTeamsRequest{Pool: "default"}
	c.eventually("it says whose teams they are", func() bool {
		reply, _ := s.GetTeams(t.Context(), request)
		return reply.GetCluster() != 0
	})
	_ = c.member.Close()
	c.eventually("the broker is not ready", func() bool {
		code, _ := c.brokers[0].local("/readyz")
		return code == http.StatusServiceUnavailable
	})
	_, err := s.GetTeams(t.Context(), request)
	equal(t, "without the ledger", connect.CodeOf(err), connect.CodeUnavailable)
}
