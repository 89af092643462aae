package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// lateOutput answers with early until a time, and then with all of the output.
type lateOutput struct {
	subletv1connect.SchedulerServiceClient
	early error
	until time.Time
	calls int
}

func (l *lateOutput) ReadLogs(context.Context, *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	if l.calls++; time.Now().Before(l.until) {
		return &pb.ReadLogsResponse{}, l.early
	}
	return &pb.ReadLogsResponse{Data: []byte("42"), NextOffset: 2, Done: true}, nil
}

func TestCopyWaitsOutSilenceAndARateLimitWithACallASecond(t *testing.T) {
	for _, early := range []error{nil, connect.NewError(connect.CodeResourceExhausted, errors.New("too many calls"))} {
		synctest.Test(t, func(t *testing.T) {
			broker := &lateOutput{early: early, until: time.Now().Add(time.Minute)}
			logs := Logs{Brokers: &Brokers{Clients: []subletv1connect.SchedulerServiceClient{broker}}}
			var out strings.Builder
			err := logs.Copy(t.Context(), &out, early == nil)
			if late := time.Since(broker.until); err != nil || out.String() != "42" || broker.calls > 65 || late > time.Second {
				t.Errorf("after %v: %q, %v late, in %d calls: %v", early, &out, late, broker.calls, err)
			}
		})
	}
}
