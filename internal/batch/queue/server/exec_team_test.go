package server

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// execsAll is a broker whose nodes take every step of an exec.
type execsAll struct{}

func (execsAll) Exec(context.Context, *v1.ExecRequest) (*v1.ExecResponse, error) {
	return &v1.ExecResponse{}, nil
}

func TestASubmitterWhoHasLeftATeamCannotEnterItsTasks(t *testing.T) {
	ca := pkitest.New(t)
	s := alone(t, ca, t.TempDir(), false, func(s *Scheduler) {
		s.execs = func() *client.Execs { return &client.Execs{Clients: []subletv1connect.ExecServiceClient{execsAll{}}} }
	})
	join := func(team string) {
		s.withCore(func(_ mono.Time, c *queue.Core) {
			c.SetTeams(&pb.Teams{Teams: []*v1.Team{{Name: team, Members: []string{"ann"}, Weight: 1}}})
		})
	}
	join("etl")
	ann := ca.Credentials(pki.Submitter, "ann")
	task := must(remoteAs(ann, s.address).Submit(t.Context(), queuetest.JobSpec()(0)))
	id := string(queue.AppendContainerID(nil, s.replica.head.Load().GetQueue(), task, "1", 1))
	enter := func(who *pki.Credentials) error {
		h := client.HTTPClient(who.ClientTLSFor(pki.Scheduler), nil)
		defer h.CloseIdleConnections()
		_, err := subletv1connect.NewExecServiceClient(h, "https://"+s.address).Exec(t.Context(), &v1.ExecRequest{Id: id})
		return err
	}
	if err := enter(ann); err != nil {
		t.Errorf("as a member: %v", err)
	}
	join("ads")
	if err := enter(ann); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("after she has left: %v", err)
	}
	if err := enter(ca.Credentials(pki.Operator, "alex")); err != nil {
		t.Errorf("an operator: %v", err)
	}
}
