package client

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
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
		states := []queue.Task{{State: queue.Running, Attempts: queue.Attempts{Last: "a"}}, {State: queue.Succeeded, Attempts: queue.Attempts{Last: "b", Kills: 1}}}
		remote := &Remote{Servers: client.Servers[API]{Clients: []API{{QueueServiceClient: &story{states: states}}}}}
		brokers := &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{slowToClose{at: time.Now().Add(5 * time.Second)}}}
		var stdout, stderr transcript
		streams := []Stream{{To: &stdout}, {From: container.Output{Stderr: true}, To: &stderr}}
		_, err := Follow(t.Context(), remote, 1, Attachment{Brokers: brokers, Streams: streams, Notify: func(string) {}})
		if err != nil || stdout.String() != ">a false>b false" || stderr.String() != ">a true>b true" {
			t.Errorf("%q and %q, %v", &stdout, &stderr, err)
		}
	})
}

// awayFor gives a byte for each read, and then is out of reach for a while, again and again.
type awayFor struct {
	subletv1connect.SchedulerServiceClient
	outage time.Duration
	back   time.Time
}

func (l *awayFor) ReadLogs(_ context.Context, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	const text = "whole"
	if time.Now().Before(l.back) {
		return nil, errAway
	}
	at := r.GetOffset()
	l.back = time.Now().Add(l.outage)
	return &v1.ReadLogsResponse{Data: []byte{text[at]}, Offset: at, NextOffset: at + 1, Done: int(at) == len(text)-1}, nil
}

func TestFollowWaitsForTheOutputOfASuccessThroughRestartsButNotForEver(t *testing.T) {
	for outage, want := range map[time.Duration]string{time.Minute: ">whole", time.Hour: ">w"} {
		synctest.Test(t, func(t *testing.T) {
			states := []queue.Task{{State: queue.Succeeded, Attempts: queue.Attempts{Last: "a"}}}
			remote := &Remote{Servers: client.Servers[API]{Clients: []API{{QueueServiceClient: &story{states: states}}}}}
			brokers := &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{&awayFor{outage: outage}}}
			var out transcript
			told := 0
			_, err := Follow(t.Context(), remote, 1, Attachment{Brokers: brokers, Streams: []Stream{{To: &out}}, Notify: func(string) { told++ }})
			if out.String() != want || (err == nil) != (want == ">whole") || told != 1 {
				t.Errorf("with outages of %v: %q, %d notices, %v", outage, &out, told, err)
			}
		})
	}
}
