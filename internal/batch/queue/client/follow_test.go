package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

var errAway = connect.NewError(connect.CodeUnavailable, errors.New("away"))

// story is a scheduler that tells of a task's states in turn. A zero state is an outage, whose code is in Kills.
type story struct {
	API
	states []queue.Task
}

func (s *story) Wait(context.Context, *pb.WaitRequest) (*pb.WaitResponse, error) {
	task := s.states[0]
	if s.states = s.states[1:]; task.State == 0 {
		return nil, connect.NewError(cmp.Or(connect.Code(task.Kills), connect.CodeUnavailable), errAway)
	}
	return &pb.WaitResponse{Task: task.Message()}, nil
}

func (s *story) Cancel(ctx context.Context, _ *pb.CancelRequest) (*pb.CancelResponse, error) {
	reply, err := s.Wait(ctx, nil)
	return &pb.CancelResponse{Task: reply.GetTask()}, err
}

// flakyLogs serves output three bytes at a time, and fails every other call. A '?' is a byte that the node dropped.
type flakyLogs struct {
	subletv1connect.SchedulerServiceClient
	output map[string]string
	calls  atomic.Int32
}

func (l *flakyLogs) ReadLogs(_ context.Context, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	if l.calls.Add(1)%2 == 0 {
		return nil, errAway
	}
	text := l.output[r.GetId()]
	from := max(int(r.GetOffset()), strings.Count(text, "?"))
	to := min(from+3, len(text))
	return &v1.ReadLogsResponse{Data: []byte(text[from:to]), Offset: int64(from), NextOffset: int64(to), Done: to == len(text)}, nil
}

// transcript has a mark before each attempt's output.
type transcript struct{ strings.Builder }

func (t *transcript) Restart()     { t.WriteString(">") }
func (t *transcript) Flush() error { return nil }

func follow(t *testing.T, output map[string]string, states ...queue.Task) (queue.Task, string, []string, error) {
	remote := &Remote{Servers: client.Servers[API]{Clients: []API{{QueueServiceClient: &story{states: states}}}}}
	logs := &flakyLogs{output: output}
	brokers := &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{logs, logs}, Patience: time.Minute}
	var out transcript
	var news []string
	task, err := Follow(t.Context(), remote, 1, Attachment{Brokers: brokers, Streams: []Stream{{To: &out}}, Notify: func(text string) { news = append(news, text) }})
	return task, out.String(), news, err
}

func TestFollowCopiesEachContainersOutputOnceAcrossOutages(t *testing.T) {
	killed := container.End{Reason: container.ReclaimedCPU}
	task, out, news, err := follow(t, map[string]string{"a": "first try\n", "b": "second try\n"},
		queue.Task{State: queue.Queued}, queue.Task{State: queue.Running, Attempts: queue.Attempts{Last: "a"}}, queue.Task{}, queue.Task{State: queue.Queued, Attempts: queue.Attempts{Last: "a", Kills: 1, End: killed}},
		queue.Task{State: queue.Failed, Attempts: queue.Attempts{Last: "b", Kills: 1, End: container.End{Reason: container.Exited, ExitCode: 3}}})
	told := slices.ContainsFunc(news, func(text string) bool { return strings.Contains(text, "killed (reclaimed_cpu)") })
	if err != nil || task.End.ExitCode != 3 || out != ">first try\n>second try\n" || !told {
		t.Fatalf("%+v, %q, %q, %v", task, out, news, err)
	}
}

func TestFollowSaysWhenOutputIsMissing(t *testing.T) {
	task, out, _, err := follow(t, map[string]string{"a": "????rest"}, queue.Task{State: queue.Succeeded, Attempts: queue.Attempts{Last: "a"}})
	if task.State != queue.Succeeded || out != ">rest" || err == nil || !strings.Contains(err.Error(), "dropped 4 bytes") {
		t.Fatalf("%+v, %q, %v", task, out, err)
	}
}

func TestGivingUpATaskOutlastsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		remote := &Remote{Servers: client.Servers[API]{Clients: []API{{QueueServiceClient: &story{states: []queue.Task{{}, {}, {State: queue.Cancelled}}}}}}}
		told := 0
		if task, err := remote.Abandon(t.Context(), 1, func(string) { told++ }); task.State != queue.Cancelled || told != 2 || err != nil {
			t.Fatalf("%+v, %d notices, %v", task, told, err)
		}
	})
}

// Connect calls a reply that is cut off unknown.
func TestFollowOutlastsACutReplyAndARateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		task, _, news, err := follow(t, nil,
			queue.Task{Attempts: queue.Attempts{Kills: uint32(connect.CodeUnknown)}}, queue.Task{Attempts: queue.Attempts{Kills: uint32(connect.CodeResourceExhausted)}}, queue.Task{State: queue.Cancelled})
		if task.State != queue.Cancelled || len(news) != 2 || err != nil {
			t.Fatalf("%+v, %q, %v", task, news, err)
		}
	})
}
