package client

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// keptOutput is a whole output whose first two bytes were dropped.
type keptOutput struct {
	subletv1connect.SchedulerServiceClient
}

func (keptOutput) ReadLogs(_ context.Context, r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	const text = "0123456789"
	from := max(2, r.GetOffset())
	return &pb.ReadLogsResponse{Data: []byte(text[from:]), Offset: from, NextOffset: int64(len(text)), Done: true}, nil
}

// crampedDisk takes three bytes of each write.
type crampedDisk struct{ strings.Builder }

func (d *crampedDisk) Write(data []byte) (int, error) {
	n, _ := d.Builder.Write(data[:min(3, len(data))])
	if n < len(data) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func TestCopyGoesOnFromTheByteAtWhichAWriteFailed(t *testing.T) {
	logs, disk := Logs{Brokers: &Brokers{Clients: []subletv1connect.SchedulerServiceClient{keptOutput{}}}}, new(crampedDisk)
	var err error
	for range 3 {
		err = logs.Copy(t.Context(), disk, false)
	}
	if err != nil || disk.String() != "23456789" || logs.Dropped != 2 {
		t.Errorf("%q, with %d dropped: %v", disk, logs.Dropped, err)
	}
}

func TestAnOutputThatIsNotClosedYetDoesNotPassForWhole(t *testing.T) {
	for late, want := range map[time.Duration]string{closesWithin / 2: "42", 2 * closesWithin: ""} {
		synctest.Test(t, func(t *testing.T) {
			logs := Logs{Brokers: &Brokers{Clients: []subletv1connect.SchedulerServiceClient{&lateOutput{until: time.Now().Add(late)}}}}
			var out strings.Builder
			if err := logs.CopyToEnd(t.Context(), &out); out.String() != want || (err == nil) != (want != "") {
				t.Errorf("closed after %v: %q, %v", late, &out, err)
			}
		})
	}
}

// busyOutput has had one more byte at each read, and gives two at most. It ends after a hundred.
type busyOutput struct {
	subletv1connect.SchedulerServiceClient
	written int64
}

func (b *busyOutput) ReadLogs(_ context.Context, r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	b.written = min(b.written+1, 100)
	data := make([]byte, min(2, b.written-r.GetOffset()))
	next := r.GetOffset() + int64(len(data))
	return &pb.ReadLogsResponse{Data: data, Offset: r.GetOffset(), NextOffset: next, Written: b.written, Done: next == 100}, nil
}

func TestTheOutputSoFarEndsThoughTheContainerGoesOn(t *testing.T) {
	for follow, want := range map[bool]int{false: 10, true: 100} {
		logs := Logs{Brokers: &Brokers{Clients: []subletv1connect.SchedulerServiceClient{&busyOutput{written: 9}}}}
		var got strings.Builder
		if err := logs.Copy(t.Context(), &got, follow); err != nil || got.Len() != want {
			t.Errorf("with follow %t, it gave %d bytes: %v", follow, got.Len(), err)
		}
	}
}
