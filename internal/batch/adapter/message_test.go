package adapter

import (
	"testing"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

func TestAPodsMessageIsWholeOrSaysThatItCouldNotBeRead(t *testing.T) {
	type answers = []*pb.ReadLogsResponse
	part, rest := &pb.ReadLogsResponse{Data: []byte("42 ")}, &pb.ReadLogsResponse{Offset: 3, Data: []byte("rows"), Done: true}
	for name, c := range map[string]struct {
		detail  string
		answers answers
		last    bool
		want    string // Empty for another try.
	}{
		"none":          {"too large", nil, false, "too large"},
		"alone":         {container.MessageLeft, answers{part, rest}, false, "42 rows"},
		"after a limit": {"too large" + container.MessageLeft, answers{part, rest}, false, "too large; 42 rows"},
		"an outage":     {container.MessageLeft, answers{part}, false, ""},
		"one that lasts": {
			container.MessageLeft, answers{part}, true, "[its message could not be read: read " + container.Output{File: container.MessagePath}.String() + " of a: unavailable: away]",
		},
	} {
		brokers := &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{&scriptedLog{answers: c.answers}}}
		if got, err := withMessage(t.Context(), brokers, "a", container.End{Detail: c.detail, LeftMessage: c.answers != nil}, c.last); got != c.want || (err != nil) != (c.want == "") {
			t.Errorf("%s: got %q and %v", name, got, err)
		}
	}
}
