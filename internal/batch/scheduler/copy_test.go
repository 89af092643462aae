package scheduler

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/ledger/raftlog"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

// hungPeer keeps its connection, and sends nothing more.
type hungPeer struct{ afterHeader bool }

func (p hungPeer) RoundTrip(r *http.Request) (*http.Response, error) {
	if !p.afterHeader {
		<-r.Context().Done()
		return nil, context.Cause(r.Context())
	}
	body, sender := io.Pipe()
	context.AfterFunc(r.Context(), func() { sender.CloseWithError(context.Cause(r.Context())) })
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestACopyGivesUpOnAPeerWhoseDiskHangs(t *testing.T) {
	for _, peer := range []hungPeer{{false}, {true}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			s, began := &Scheduler{peerClient: &http.Client{Transport: peer}}, time.Now()
			err := s.fetchFrom(ctx, raftlog.Peer{Address: "peer:1"}, new(pb.Head), filepath.Join(t.TempDir(), "copy"))
			if err == nil || time.Since(began) > copyPatience {
				t.Errorf("%+v: got %v after %v", peer, err, time.Since(began))
			}
		})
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
