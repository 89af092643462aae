package scheduler

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// slowToClose gives the output of container b only from some time on.
type slowToClose struct {
	subletv1connect.SchedulerServiceClient
	at time.Time
}

func (l slowToClose) ReadLogs(_ context.Context, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	if r.GetId() == "b" && time.Now().Before(l.at) {
		return &v1.ReadLogsResponse{}, nil
	}
	text := fmt.Sprint(r.GetId(), " ", r.GetStderr())
	return &v1.ReadLogsResponse{Data: []byte(text[r.GetOffset():]), Offset: r.GetOffset(), NextOffset: int64(len(text)), Done: true}, nil
}

func TestFollowGivesStandardErrorThroughAKillAndToItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		states := []Task{{State: Running, Attempts: Attempts{Last: "a"}}, {State: Succeeded, Attempts: Attempts{Last: "b", Kills: 1}}}
		remote := &Remote{Servers: client.Servers[API]{Clients: []API{{QueueServiceClient: &story{states: states}}}}}
		brokers := &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{slowToClose{at: time.Now().Add(5 * time.Second)}}}
		var out transcript
		_, err := Follow(t.Context(), remote, client.Logs{Brokers: brokers, Output: container.Output{Stderr: true}}, 1, &out, func(string) {})
		if err != nil || out.String() != ">a true>b true" {
			t.Errorf("%q, %v", &out, err)
		}
	})
}
