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
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// fakeScheduler runs each task at once, with success. It has no WriteInput, as in 0.3.0, from the nth such call on.
type fakeScheduler struct {
	schedulerv1connect.UnimplementedQueueServiceHandler
	oldFrom           int32
	writes, submitted atomic.Int32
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

func (f *fakeScheduler) WriteInput(context.Context, *v1.WriteInputRequest) (*v1.WriteInputResponse, error) {
	if f.writes.Add(1) >= f.oldFrom {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("404"))
	}
	return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("id"))
}

func (f *fakeScheduler) serve(credentials *pki.Credentials) *httptest.Server {
	handler := http.NewServeMux()
	handler.Handle(schedulerv1connect.NewQueueServiceHandler(f))
	handler.Handle(subletv1connect.NewInputServiceHandler(f))
	server := httptest.NewUnstartedServer(handler)
	server.Listener = tls.NewListener(server.Listener, credentials.ServerTLS())
	server.Start()
	return server
}

func TestAFlagThatAnOldSchedulerWouldDropIsRefusedByName(t *testing.T) {
	ca := pkitest.New(t)
	call := func(fake *fakeScheduler, words string) error {
		server := fake.serve(ca.Credentials(pki.Scheduler, "s", "default"))
		defer server.Close()
		return execute(t.Context(), append(strings.Fields(words), "--certs", ca.Folder(pki.Submitter, "team"), "--scheduler", server.Listener.Addr().String(), "--", "work"))
	}
	for _, flag := range []string{"--node-selector disk=ssd", "--spread-zones", "--port http", "--patience 1h"} {
		for _, command := range []string{"run -n ", "job submit "} {
			old := &fakeScheduler{oldFrom: 1}
			if err := call(old, command+flag); err == nil || !strings.Contains(err.Error(), strings.Fields(flag)[0]+":") || old.submitted.Load() > 0 {
				t.Errorf("%s%s: %v", command, flag, err)
			}
		}
		if err := call(&fakeScheduler{oldFrom: 9}, "run -n "+flag); exitCode(err) != exitOK {
			t.Errorf("%s, with a new scheduler: %v", flag, err)
		}
	}
	if err := call(&fakeScheduler{oldFrom: 1}, "run -n"); exitCode(err) != exitOK {
		t.Errorf("with no such flag: %v", err)
	}
}

func TestRunWithAStreamFailsIfAnOldSchedulerMayHaveRunItsTask(t *testing.T) {
	ca := pkitest.New(t)
	open, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer open.Close()
	defer writer.Close()
	for oldFrom, want := range map[int32]string{1: "125, 0 submitted", 2: "125, 1 submitted", 3: "0, 1 submitted"} {
		fake := &fakeScheduler{oldFrom: oldFrom}
		server := fake.serve(ca.Credentials(pki.Scheduler, "s", "default"))
		err := execute(t.Context(), []string{
			"run", "--certs", ca.Folder(pki.Submitter, "team"), "--scheduler", server.Listener.Addr().String(), "--stdin", fmt.Sprint("/dev/fd/", open.Fd()), "--", "wc",
		})
		server.Close()
		if got := fmt.Sprintf("%d, %d submitted", exitCode(err), fake.submitted.Load()); got != want {
			t.Errorf("old from call %d: %s, %v", oldFrom, got, err)
		}
	}
}

// answersLate refuses each write with a code, after a while.
type answersLate struct {
	code  connect.Code
	after time.Duration
}

func (a answersLate) WriteInput(ctx context.Context, _ *v1.WriteInputRequest) (*v1.WriteInputResponse, error) {
	if err := mono.Sleep(ctx, a.after); err != nil {
		return nil, err
	}
	return nil, connect.NewError(a.code, errors.New("no"))
}

func TestAnOldStandbyStopsAStreamAndADeadOneDoesNot(t *testing.T) {
	for standby, want := range map[answersLate]error{
		{connect.CodeUnimplemented, standbyWait / 2}: errOldScheduler, {connect.CodeUnavailable, 0}: nil, {connect.CodeUnavailable, time.Hour}: nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			all := &client.Inputs{Clients: []subletv1connect.InputServiceClient{answersLate{code: connect.CodeInvalidArgument}, standby}, Patience: time.Minute}
			began := time.Now()
			if err := checkStreaming(t.Context(), all); !errors.Is(err, want) || time.Since(began) > standbyWait {
				t.Errorf("with %+v: %v, after %v", standby, err, time.Since(began))
			}
		})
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
