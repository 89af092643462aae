package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/raftlog"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

func TestALimitAfterATryWithNoAnswerLeavesItOpenWhetherWorkWasAdded(t *testing.T) {
	for first, want := range map[connect.Code]bool{connect.CodeDeadlineExceeded: true, connect.CodeResourceExhausted: false} {
		r, code := &Remote{Servers: client.Servers[API]{Clients: []API{{}}, Patience: time.Minute}}, first
		_, err := Add(t.Context(), r, func(API, context.Context, *int) (*int, error) {
			defer func() { code = connect.CodeResourceExhausted }()
			return nil, connect.NewError(code, errors.New("no"))
		}, new(int))
		if err == nil || errors.Is(err, ErrMayBeAdded) != want {
			t.Errorf("after %v: %v", first, err)
		}
	}
}

// steadyReplica stays at one change.
type steadyReplica struct {
	schedulerv1connect.QueueServiceClient
	phase   raftlog.Phase
	changes uint64
}

func (r steadyReplica) GetReplica(context.Context, *pb.GetReplicaRequest) (*pb.GetReplicaResponse, error) {
	return &pb.GetReplicaResponse{Phase: string(r.phase), Changes: r.changes}, nil
}

func TestAFollowerThatStaysBehindHasAProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Remote
		for _, each := range []steadyReplica{{nil, raftlog.Leading, 9}, {nil, raftlog.Following, 9}, {nil, raftlog.Following, 8}} {
			r.Clients = append(r.Clients, API{QueueServiceClient: each})
		}
		if replies, _ := r.CurrentReplicas(t.Context()); replies[1].GetProblem() != "" || replies[2].GetProblem() == "" {
			t.Errorf("got %v", replies)
		}
	})
}
