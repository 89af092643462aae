package main

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// downUntil is a scheduler in an outage.
type downUntil struct {
	subletv1connect.SchedulerServiceClient
	back time.Time
}

func (d downUntil) ReadLogs(context.Context, *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	if time.Now().Before(d.back) {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("down"))
	}
	return &pb.ReadLogsResponse{Done: true}, nil
}

func TestAJobsReaderOutlastsARestartAndWaitsOutALongOutageOnlyOnce(t *testing.T) {
	for outage, want := range map[time.Duration]int{time.Minute: 0, time.Hour: 10} {
		synctest.Test(t, func(t *testing.T) {
			began, failed := time.Now(), 0
			r := jobReader{from: &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{downUntil{back: began.Add(outage)}}}}
			for range 10 {
				if r.copy(t.Context(), io.Discard, &queue.Task{State: queue.Succeeded}, container.Output{}) != nil {
					failed++
				}
			}
			if took := time.Since(began); failed != want || took > client.RestartPatience+time.Second {
				t.Errorf("in an outage of %v, %d reads failed, after %v", outage, failed, took)
			}
		})
	}
}

// byTwos gives a container's name as its output, two bytes at a time. A longer name comes more slowly.
type byTwos struct {
	subletv1connect.SchedulerServiceClient
}

func (byTwos) ReadLogs(_ context.Context, r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	size := int64(len(r.GetId()))
	time.Sleep(time.Duration(size) * time.Millisecond)
	from, to := r.GetOffset(), min(size, r.GetOffset()+2)
	return &pb.ReadLogsResponse{Data: []byte(r.GetId()[from:to]), Offset: from, NextOffset: to, Done: to == size}, nil
}

func TestJobLogsShowsEachTaskInItsTurn(t *testing.T) {
	for prefix, want := range map[bool]string{false: "first\n\nunendedb\nlast\n", true: "0: first\n0: \n0: unended\n2: b\n3: last\n"} {
		synctest.Test(t, func(t *testing.T) {
			r := &jobReader{from: &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{byTwos{}}}}
			for i, text := range []container.ID{"first\n\nunended", "", "b\n", "last\n"} {
				r.tasks = append(r.tasks, queue.Task{ID: queue.TaskID(i), State: queue.Succeeded, Attempts: queue.Attempts{Last: text}})
			}
			var out strings.Builder
			if err := (&jobLogsCmd{Prefix: prefix}).show(t.Context(), r, &out); err != nil || out.String() != want {
				t.Errorf("%q: %v", &out, err)
			}
		})
	}
}
