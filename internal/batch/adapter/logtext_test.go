package adapter

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// scriptedLog is a broker that gives these answers in turn. For nil, and after the last, the node is away.
type scriptedLog struct {
	subletv1connect.SchedulerServiceClient
	answers []*pb.ReadLogsResponse
}

func (s *scriptedLog) ReadLogs(context.Context, *pb.ReadLogsRequest) (answer *pb.ReadLogsResponse, _ error) {
	if len(s.answers) > 0 {
		answer, s.answers = s.answers[0], s.answers[1:]
	}
	if answer == nil {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("away"))
	}
	return answer, nil
}

func TestALogIsWholeOrSaysWhereItIsNot(t *testing.T) {
	type answers = []*pb.ReadLogsResponse
	one := &pb.ReadLogsResponse{Data: []byte("1\n")}
	last := func(at int64, text string) *pb.ReadLogsResponse {
		return &pb.ReadLogsResponse{Offset: at, Data: []byte(text), Done: true}
	}
	remark := func(why string) string { return fmt.Sprintf(remarkFormat, why) }
	long := strings.Repeat("x", maxTail)
	for name, c := range map[string]struct {
		answers  answers
		ended    bool
		query    logQuery
		patience time.Duration
		want     string
	}{
		"a hole":           {answers{one, last(9, "2\n")}, false, logQuery{follow: true, tail: -1}, 0, "1\n" + remark("the node has dropped 7 bytes here") + "2\n"},
		"an outage":        {answers{one, nil, last(2, "2\n")}, false, logQuery{follow: true, tail: -1}, time.Hour, "1\n2\n"},
		"a lasting outage": {answers{one}, false, logQuery{follow: true, tail: -1}, 0, "1\n" + remark("read the output of a: unavailable: away")},
		"a late end":       {answers{one, {Offset: 2}, last(2, "2\n")}, true, logQuery{tail: -1}, 0, "1\n2\n"},
		"a whole tail":     {answers{last(9, "1\n2\n")}, true, logQuery{tail: 1}, 0, "2\n"},
		"a tail too long":  {answers{one, last(2, long)}, true, logQuery{tail: 2}, 0, remark("--tail gives at most 1048576 bytes") + long},
	} {
		brokers := &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{&scriptedLog{answers: c.answers}}}
		reply := httptest.NewRecorder()
		c.query.limit = math.MaxInt64
		err := sendLog(t.Context(), &client.Logs{Brokers: brokers, ID: "a"}, c.ended, c.query, &logWriter{w: reply}, c.patience)
		if got := reply.Body.String(); got != c.want {
			t.Errorf("%s: got %.200q (%v), want %.200q", name, got, err, c.want)
		}
	}
}
