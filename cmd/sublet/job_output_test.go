package main

import (
	"context"
	"errors"
	"io"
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
