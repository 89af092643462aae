package main

import (
	"context"
	"strings"
	"testing"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func (*fakeScheduler) GetReplica(context.Context, *pb.GetReplicaRequest) (*pb.GetReplicaResponse, error) {
	return &pb.GetReplicaResponse{Name: "s", ReachesBrokers: true, Voters: []string{"s", "t", "u"}}, nil
}

func TestSchedulersFailsForAVoterThatItWasNotToldOf(t *testing.T) {
	ca := pkitest.New(t)
	server := new(fakeScheduler).serve(ca.Credentials(pki.Scheduler, "s", "default"))
	defer server.Close()
	err := execute(t.Context(), []string{"schedulers", "--certs", ca.Folder(pki.Operator, "you"), "--scheduler", server.Listener.Addr().String()})
	if exitCode(err) != exitFailed || !strings.Contains(err.Error(), "t, u") {
		t.Error(err)
	}
}
