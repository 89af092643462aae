package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

func TestRunLogsAndTaskThroughARealScheduler(t *testing.T) {
	c := benchtest.Start(t, benchtest.Options{Nodes: 1})
	address := reservedAddress(t)
	t.Setenv("SUBLET_BROKERS", c.Brokers[0])
	t.Setenv("SUBLET_SCHEDULER", address)
	t.Setenv("SUBLET_CONTAINER", "some-container") // As inside a task.
	t.Setenv("SUBLET_CERTS", c.CA.Folder(pki.Operator, "you"))
	serve := []string{
		"scheduler", "--certs", c.CA.Folder(pki.Scheduler, "scheduler", "default"), "--data", t.TempDir(),
		"--listen", address, "--metrics", "127.0.0.1:0",
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- execute(ctx, serve) }()
	defer func() {
		if stop(); <-stopped != nil {
			t.Error("the scheduler did not stop cleanly")
		}
	}()
	interrupted, interrupt := context.WithCancel(ctx)
	interrupt()
	remote := queueclient.NewRemote([]string{address}, c.CA.Credentials(pki.Viewer, "test").ClientTLSFor(pki.Scheduler))
	withIDs := func(text string) string { // #N is the Nth task.
		n := 0
		if err := remote.List(ctx, nil, func(task queue.Task) {
			n++
			text = strings.ReplaceAll(text, fmt.Sprint("#", n), fmt.Sprint(task.ID))
		}); err != nil {
			t.Fatal(err)
		}
		return text
	}
	team := "--certs " + c.CA.Folder(pki.Submitter, "team")

	for _, step := range []struct {
		ctx  context.Context
		call string
		code int
		says string
	}{
		{ctx, "run -- work --run-ms=50", 0, ""},
		{ctx, "logs #1", 0, ""},
		{ctx, "run --deadline 200ms -- work --run-ms=600000", exitNotRun, "task #2 failed (deadline)"},
		{interrupted, "run -- work --run-ms=600000", exitInterrupted, "task #3 is cancelled"},
		{ctx, "run --detach --cpu 1000 -- work", 0, ""},
		{ctx, "logs #4", exitFailed, "task #4 has not run: it is queued"},
		{ctx, "task list --all", 0, ""},
		{ctx, "task cancel 98 #4 99", exitFailed, "[98 99]"},
		{ctx, "logs #4", exitFailed, "it was cancelled"},
		{ctx, "task cancel #4", 0, ""},
		{ctx, "logs 99", exitFailed, "no such task"},
		{ctx, "task list --wide #2 #4", 0, ""},
		{ctx, "task list #2 99", exitFailed, "[99]"},
		{ctx, "explain container 2", exitFailed, "'sublet task list 2'"},
		{ctx, "run " + team + " -- work --run-ms=50", 0, ""},
		{ctx, "logs #5 " + team, 0, ""},
		{ctx, "logs #1 " + team, exitFailed, "no such task"},
		{ctx, "schedulers", 0, ""},
		{ctx, "run -- cat caf\xe9.txt", exitBadInput, "argument 4 is not UTF-8"},
		{ctx, "run -e NAME=caf\xe9 -- work", exitBadInput, "argument 3 is not UTF-8"},
		{ctx, "scheduler --replicas a=a:1,b=b:1", exitBadInput, "want three"},
		{ctx, "run --image job --login hunter2", exitBadInput, "--login"},
		{ctx, "run --memory lots -- work", exitBadInput, "--memory"},
		{ctx, "run --cpu NaN -- work", exitBadInput, "--cpu"},
		{ctx, "run", exitBadInput, "command"},
		{ctx, "scheduler", exitBadInput, "not a scheduler of pool default"},
	} {
		err := execute(step.ctx, strings.Fields(withIDs(step.call)))
		if code := exitCode(err); code != step.code || !strings.Contains(fmt.Sprint(err), withIDs(step.says)) {
			t.Errorf("sublet %s: exit %d, %v", step.call, code, err)
		}
	}
	t.Run("logs fails if the start was dropped", func(t *testing.T) {
		broker := talkativeBroker(t, c, &pb.ReadLogsResponse{Offset: 7, NextOffset: 7, Done: true})
		err := execute(ctx, []string{"logs", "--brokers", broker, "some-container"})
		if exitCode(err) != exitFailed || !strings.Contains(fmt.Sprint(err), "dropped 7 bytes") {
			t.Errorf("exit %d, %v", exitCode(err), err)
		}
	})
	t.Run("a closed pipe cancels the task", func(t *testing.T) {
		reader, writer, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer writer.Close()
		_ = reader.Close()
		var said strings.Builder
		run := exec.CommandContext(t.Context(), "sublet", "run", "--brokers", talkativeBroker(t, c, &pb.ReadLogsResponse{Data: []byte("y\n")}), "--", "work", "--run-ms=600000")
		run.Stdout, run.Stderr = writer, &said
		if err := run.Run(); run.ProcessState.ExitCode() != exitBrokenPipe || !strings.Contains(said.String(), " is cancelled") {
			t.Errorf("%v: %s", err, &said)
		}
	})
}

// talkativeBroker has output for every container, which a simulated one has not.
func talkativeBroker(t *testing.T, c *benchtest.Cluster, reply *pb.ReadLogsResponse) (address string) {
	server := httptest.NewUnstartedServer(connect.NewUnaryHandlerSimple(subletv1connect.SchedulerServiceReadLogsProcedure,
		func(context.Context, *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
			return reply, nil
		}))
	server.Listener = tls.NewListener(server.Listener, c.CA.Credentials(pki.Broker, "talkative").ServerTLS())
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestALoginGoesOnlyWithAnImage(t *testing.T) {
	c := specFlags{CPU: "1", Memory: "1Gi", Command: []string{"work"}, Login: "me:a:b"}
	if spec, err := c.spec(); err != nil || spec.Login != nil {
		t.Errorf("a bare command got %+v, %v", spec, err)
	}
	c.Image = "job"
	if spec, err := c.spec(); err != nil || spec.Login.User != "me" || spec.Login.Password != "a:b" {
		t.Errorf("an image got %+v, %v", spec, err)
	}
}

func TestRunDoesNotCallATaskCancelledThatHadEnded(t *testing.T) {
	task := queue.Task{ID: 7, State: queue.Succeeded}
	task.End.Reason = container.Exited
	if said := afterCancel(task).Error(); !strings.Contains(said, "exited with code 0, before it could") {
		t.Error(said)
	}
}
