package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

// fakeScheduler runs each task at once, with success. An old one has no DataService, as in 0.3.0.
type fakeScheduler struct {
	schedulerv1connect.UnimplementedQueueServiceHandler
	schedulerv1connect.UnimplementedDataServiceHandler
	old       bool
	submitted atomic.Int32
}

func (f *fakeScheduler) Submit(context.Context, *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	f.submitted.Add(1)
	return &pb.SubmitResponse{Ids: []uint64{1}}, nil
}

func (*fakeScheduler) Wait(context.Context, *pb.WaitRequest) (*pb.WaitResponse, error) {
	task := queue.Task{State: queue.Succeeded}
	task.End.Reason = container.Exited
	return &pb.WaitResponse{Task: task.Message()}, nil
}

func (*fakeScheduler) HasChunk(context.Context, *pb.HasChunkRequest) (*pb.HasChunkResponse, error) {
	return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("chunk"))
}

func (f *fakeScheduler) serve(credentials *pki.Credentials) *httptest.Server {
	handler := http.NewServeMux()
	handler.Handle(schedulerv1connect.NewQueueServiceHandler(f))
	if !f.old {
		handler.Handle(schedulerv1connect.NewDataServiceHandler(f))
	}
	server := httptest.NewUnstartedServer(handler)
	server.Listener = tls.NewListener(server.Listener, credentials.ServerTLS())
	server.Start()
	return server
}

func TestASchedulerOfTheThirdReleaseIsRefusedBeforeAnythingIsSubmitted(t *testing.T) {
	ca := pkitest.New(t)
	call := func(fake *fakeScheduler, words string) error {
		server := fake.serve(ca.Credentials(pki.Scheduler, "s", "default"))
		defer server.Close()
		return execute(t.Context(), append(strings.Fields(words), "--certs="+ca.Folder(pki.Submitter, "team"), "--scheduler="+server.Listener.Addr().String(), "work"))
	}
	for _, command := range []string{"run -n", "job submit", "secret delete"} {
		old := &fakeScheduler{old: true}
		if err := call(old, command); !strings.Contains(fmt.Sprint(err), "the scheduler is of 0.3.0") || old.submitted.Load() > 0 {
			t.Errorf("%s: %v", command, err)
		}
	}
	if err := call(new(fakeScheduler), "run -n"); exitCode(err) != exitOK {
		t.Errorf("with a later scheduler: %v", err)
	}
}

func TestDetachRefusesAPipeThatIsStillSilent(t *testing.T) {
	silent, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	in := &runInput{file: silent, rest: silent, left: -1}
	if _, err := in.addTo(t.Context(), new(container.Spec), true); !errors.Is(err, errDetachedPipe) {
		t.Errorf("while it is open: %v", err)
	}
	_ = writer.Close()
	if _, err := in.addTo(t.Context(), new(container.Spec), true); err != nil {
		t.Errorf("once it has ended with nothing: %v", err)
	}
}

func TestStoredInputFromAPipeIsAPipeInTheTask(t *testing.T) {
	pipe, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	_, _ = writer.WriteString("1\n")
	_ = writer.Close()
	in, spec := &runInput{file: pipe, rest: pipe, left: -1, named: true}, new(container.Spec)
	if _, err := in.addTo(t.Context(), spec, true); err != nil || spec.Labels[container.StdinLabel] != container.StdinPipe {
		t.Errorf("%+v, %v", spec, err)
	}
}

func TestAnInputFileThatChangesWhileItIsReadHasNoEnd(t *testing.T) {
	file := createFile(t)
	_, _ = file.WriteString("steps=10")
	in, err := (&runCmd{Stdin: new(file.Name())}).openInput(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer in.file.Close()
	_, _ = file.WriteAt([]byte("steps=25000"), 0)
	if text, err := io.ReadAll(in.rest); err == nil {
		t.Errorf("%q passed for whole", text)
	}
}
