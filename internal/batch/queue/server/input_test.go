package server

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// takesAll is a broker whose nodes take all input.
type takesAll struct{}

func (takesAll) WriteInput(_ context.Context, r *v1.WriteInputRequest) (*v1.WriteInputResponse, error) {
	return &v1.WriteInputResponse{NextOffset: int64(len(r.GetData()))}, nil
}

func TestOnlyItsSubmitterWritesATasksInput(t *testing.T) {
	ca := pkitest.New(t)
	s := alone(t, ca, t.TempDir(), false, func(s *Scheduler) {
		s.inputs = func() *client.Inputs {
			return &client.Inputs{Clients: []subletv1connect.InputServiceClient{takesAll{}}}
		}
	})
	owner := ca.Credentials(pki.Submitter, "ads")
	task := must(remoteAs(owner, s.address).Submit(t.Context(), queuetest.JobSpec()(0)))
	name := s.replica.head.Load().GetQueue()
	id := string(queue.AppendContainerID(nil, name, task, "1", 1))
	write := func(who *pki.Credentials, id string) (*v1.WriteInputResponse, error) {
		inputs := client.NewInputs([]string{s.address}, who.ClientTLSFor(pki.Scheduler), nil)
		return inputs.Best().WriteInput(t.Context(), &v1.WriteInputRequest{Id: id, Data: make([]byte, container.MaxInputChunk)})
	}
	if reply, err := write(owner, id); reply.GetNextOffset() != container.MaxInputChunk {
		t.Errorf("its owner: %v, %v", reply, err)
	}
	for _, c := range []struct {
		who  *pki.Credentials
		id   string
		want connect.Code
	}{
		{ca.Credentials(pki.Submitter, "maps"), id, connect.CodeNotFound},
		{ca.Credentials(pki.Operator, "ads"), id, connect.CodeNotFound},
		{ca.Credentials(pki.Viewer, "ads"), id, connect.CodePermissionDenied},
		{owner, string(queue.AppendContainerID(nil, "another", task, "1", 1)), connect.CodeNotFound},
		{owner, "", connect.CodeInvalidArgument},
	} {
		if _, err := write(c.who, c.id); connect.CodeOf(err) != c.want {
			t.Errorf("%v, for %q: %v", c.who.Identity(), c.id, err)
		}
	}
}
