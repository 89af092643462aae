//go:build linux

package linux_test

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestACPULimitHoldsAcrossARestartAndLetsBatchBeCutBelowIt(t *testing.T) {
	const limit = grant.Core / 4
	n := newNode(t, 1)
	r := open(t, n)
	s := spec(64*grant.MiB, linuxtest.Load("spin", "say=ready", "await="+r.File("end"), "exit=0")...)
	s.Request.CPU, s.Labels = limit, map[string]string{container.CPULimitLabel: "250"}
	r.start("a", s)
	r.hear("a", "ready")
	time.Sleep(3 * time.Second)
	left := time.Now()
	r.leave()
	r = open(t, n)
	unwatched := time.Since(left)
	time.Sleep(3 * time.Second)
	small := grant.Resources{CPU: limit / 2, Memory: linuxtest.Memory}
	r.limit(small)
	r.inForce(small)
	r.Signal("end")
	r.expectEnd("a", container.Exited, 0)
	used := r.end("a").Usage
	const burst = time.Second // What it can get ahead between two steps.
	if ran := used.Elapsed(); used.CPU > ran/4+unwatched+burst {
		t.Errorf("in %v it used %v of CPU", ran, used.CPU)
	}

	s.Labels[container.CPULimitLabel] = "0.25"
	r.start("misread", s)
	r.expectEnd("misread", container.FailedToStart, 127)
}
