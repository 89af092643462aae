//go:build linux

package linux_test

import (
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestSocketBuffersCountAsTheirContainersMemory(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.load("task", 256*grant.MiB, "sockets=16")
	r.await("task", "counts with its buffers", func(c host.Container) bool { return c.Memory >= 32*grant.MiB })
	r.until("so does batch, and nothing else", func() bool { return r.sample.BatchMemory >= 32*grant.MiB && r.sample.OtherMemory < 20*grant.MiB })
}

// With no limit, these connections would hold about 200 MiB.
func TestOnV1SocketBuffersAreHeldToAQuarterOfTheRequest(t *testing.T) {
	n := newNode(t, 1)
	if n.Scope.Parent.V2 {
		t.Skip("on v2 they count against the request itself")
	}
	r := open(t, n)
	r.load("task", 96*grant.MiB, "sockets=60")
	r.await("task", "is held", func(c host.Container) bool { return c.Memory >= 24*grant.MiB && c.Memory <= 64*grant.MiB })
}

func TestAContainerWhoseManySocketsEscapeItsLimitIsKilled(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.start("task", spec(32*grant.MiB, linuxtest.Load("sockets=1500")...))
	if end := r.end("task"); end.Reason != container.OverMemory {
		t.Errorf("it ended as %+v", end)
	}
}
