package main

import (
	"errors"
	"os"
	"regexp"
	"testing"

	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	subletpb "sublet.example/sublet/proto/sublet/v1"
)

func TestJobShowGivesTheAddressesOfPorts(t *testing.T) {
	out, err := os.Create(t.TempDir() + "/out")
	if err != nil {
		t.Fatal(err)
	}
	live := &subletpb.LiveUsage{Addresses: map[string]string{"http": "10.0.4.17:57213"}}
	tasks := []*pb.TaskHistory{{Task: &pb.Task{Id: 7}, Attempts: []*pb.Attempt{{Live: live}}}}
	unprinted := printAttempts(out, explain.Story{}, &pb.Job{Id: 5}, tasks, 0)
	got, err := os.ReadFile(out.Name())
	if err := errors.Join(unprinted, err, out.Close()); err != nil || !regexp.MustCompile(`\n2 +http +10.0.4.17:57213\n`).Match(got) {
		t.Errorf("%v; it printed:\n%s", err, got)
	}
}
