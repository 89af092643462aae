package main

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

// adriftScheduler says of each answer that it may be out of date.
type adriftScheduler struct {
	schedulerv1connect.UnimplementedQueueServiceHandler
	schedulerv1connect.UnimplementedJobServiceHandler
}

func (adriftScheduler) List(context.Context, *pb.ListRequest) (*pb.ListResponse, error) {
	return &pb.ListResponse{Stale: "no ledger"}, nil
}

func (adriftScheduler) ListJobs(context.Context, *pb.ListJobsRequest) (*pb.ListJobsResponse, error) {
	return &pb.ListJobsResponse{Stale: "no ledger"}, nil
}

func TestAListSaysWhenItMayBeOutOfDate(t *testing.T) {
	ca, handler := pkitest.New(t), http.NewServeMux()
	handler.Handle(schedulerv1connect.NewQueueServiceHandler(adriftScheduler{}))
	handler.Handle(schedulerv1connect.NewJobServiceHandler(adriftScheduler{}))
	server := httptest.NewUnstartedServer(handler)
	server.Listener = tls.NewListener(server.Listener, ca.Credentials(pki.Scheduler, "adrift", "default").ServerTLS())
	server.Start()
	defer server.Close()
	for _, noun := range []string{"task", "job"} {
		list := exec.CommandContext(t.Context(), "sublet", noun, "list", "--certs", ca.Folder(pki.Viewer, noun), "--scheduler", server.Listener.Addr().String())
		if out, err := list.CombinedOutput(); err != nil || strings.Count(string(out), "out of date: no ledger") != 1 {
			t.Errorf("%s list: %v: %s", noun, err, out)
		}
	}
}
