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

// execsAll is a broker whose nodes take every step of an exec, and all input.
type execsAll struct{}

func (execsAll) Exec(context.Context, *v1.ExecRequest) (*v1.ExecResponse, error) {
	return &v1.ExecResponse{}, nil
}

func (execsAll) WriteInput(context.Context, *v1.WriteInputRequest) (*v1.WriteInputResponse, error) {
	return &v1.WriteInputResponse{}, nil
}

// logsAll is a broker whose nodes have output for any container.
type logsAll struct {
	subletv1connect.SchedulerServiceClient
}

func (logsAll) ReadLogs(context.Context, *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	return &v1.ReadLogsResponse{Data: []byte("rows")}, nil
}

func TestASubmitterWhoHasLeftATeamCannotEnterItsTasks(t *testing.T) {
	ca := pkitest.New(t)
	s := alone(t, ca, t.TempDir(), false, func(s *Scheduler) {
		s.execs = func() *client.Execs { return &client.Execs{Clients: []subletv1connect.ExecServiceClient{execsAll{}}} }
		s.inputs = func() *client.Inputs {
			return &client.Inputs{Clients: []subletv1connect.InputServiceClient{execsAll{}}}
		}
		s.outputs = func() *client.Servers[subletv1connect.SchedulerServiceClient] {
			return &client.Servers[subletv1connect.SchedulerServiceClient]{Clients: []subletv1connect.SchedulerServiceClient{logsAll{}}}
		}
	})
	join := func(team string) {
		s.withCore(func(_ mono.Time, c *queue.Core) {
			c.SetTeams(&pb.Teams{Teams: []*v1.Team{{Name: team, Members: []string{"ann"}, Weight: 1}}})
		})
	}
	ann := ca.Credentials(pki.Submitter, "ann")
	submit := func() string {
		task := must(remoteAs(ann, s.address).Submit(t.Context(), queuetest.JobSpec()(0)))
		return string(queue.AppendContainerID(nil, s.replica.head.Load().GetQueue(), task, "1", 1))
	}
	reach := func(who *pki.Credentials, id string) map[string]error {
		h, url, errs := client.HTTPClient(who.ClientTLSFor(pki.Scheduler), nil), "https://"+s.address, map[string]error{}
		defer h.CloseIdleConnections()
		_, errs["exec"] = subletv1connect.NewExecServiceClient(h, url).Exec(t.Context(), &v1.ExecRequest{Id: id})
		_, errs["input"] = subletv1connect.NewInputServiceClient(h, url).WriteInput(t.Context(), &v1.WriteInputRequest{Id: id})
		_, errs["output"] = subletv1connect.NewSchedulerServiceClient(h, url).ReadLogs(t.Context(), &v1.ReadLogsRequest{Id: id})
		return errs
	}
	own := submit()
	join("etl")
	teams := submit()
	for _, id := range []string{own, teams} {
		for way, err := range reach(ann, id) {
			if err != nil {
				t.Errorf("%s of %s, as a member: %v", way, id, err)
			}
		}
	}
	join("ads")
	for way, err := range reach(ann, teams) {
		if connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("%s after she has left: %v", way, err)
		}
	}
	if errs := reach(ca.Credentials(pki.Operator, "alex"), teams); errs["exec"] != nil || errs["output"] != nil {
		t.Errorf("an operator: %v", errs)
	}
}
