package main

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/internal/bench/benchtest"
	"sublet.example/sublet/internal/pki"
)

func TestRunLogsAndTaskThroughARealScheduler(t *testing.T) {
	c := benchtest.Start(t, benchtest.Options{Nodes: 1})
	address := reservedAddress(t)
	t.Setenv("SUBLET_BROKERS", c.Brokers[0])
	t.Setenv("SUBLET_SCHEDULER", address)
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

	for _, step := range []struct {
		ctx  context.Context
		call string
		code int
		says string
	}{
		{ctx, "run -- work --run-ms=50", 0, ""},
		{ctx, "logs 1", 0, ""},
		{ctx, "run --deadline 200ms -- work --run-ms=600000", exitNotRun, "task 2 failed (deadline)"},
		{interrupted, "run -- work --run-ms=600000", exitInterrupted, "task 3 is cancelled"},
		{ctx, "run --detach --cpu 1000 -- work", 0, ""},
		{ctx, "logs 4", exitFailed, "task 4 has not run: it is queued"},
		{ctx, "task list --all", 0, ""},
		{ctx, "task cancel 4", 0, ""},
		{ctx, "logs 4", exitFailed, "it was cancelled"},
		{ctx, "logs 99", exitFailed, "no such task"},
		{ctx, "task list 2 4", 0, ""},
		{ctx, "task list 2 99", exitFailed, "task 99"},
		{ctx, "explain container 2", exitFailed, "'sublet task list 2'"},
		{ctx, "run --image job --login hunter2", exitBadInput, "--login"},
		{ctx, "run --memory lots -- work", exitBadInput, "--memory"},
		{ctx, "run --cpu NaN -- work", exitBadInput, "--cpu"},
		{ctx, "run", exitBadInput, "command"},
		{ctx, "scheduler", exitBadInput, "not a scheduler of pool default"},
	} {
		err := execute(step.ctx, strings.Fields(step.call))
		if code := exitCode(err); code != step.code || !strings.Contains(fmt.Sprint(err), step.says) {
			t.Errorf("sublet %s: exit %d, %v", step.call, code, err)
		}
	}
}

func TestALoginGoesOnlyWithAnImage(t *testing.T) {
	c := runCmd{CPU: 1, Memory: "1Gi", Command: []string{"work"}, Login: "me:a:b"}
	if spec, err := c.spec(); err != nil || spec.Login != nil {
		t.Errorf("a bare command got %+v, %v", spec, err)
	}
	c.Image = "job"
	if spec, err := c.spec(); err != nil || spec.Login.User != "me" || spec.Login.Password != "a:b" {
		t.Errorf("an image got %+v, %v", spec, err)
	}
}
