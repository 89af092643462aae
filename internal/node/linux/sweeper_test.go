//go:build linux

package linux_test

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// With no container the grant may be nothing, and a sweeper's own memory would be over it.
func TestNoSweeperOutstaysTheLastContainer(t *testing.T) {
	r := collapsing(t)
	r.load("a", 300*grant.MiB, "hold=100Mi")
	r.bound(host.ContainerLimits{ID: "a", Collapse: true})
	r.await("a", "has been swept", func(c host.Container) bool { return c.Collapsed && c.Huge >= 90*grant.MiB })
	r.bound()
	time.Sleep(time.Second) // One that is still at work would die with its container.
	if groups := r.Batch().Children(); len(groups) < 2 {
		t.Skipf("no sweeper is resting: batch has %v", groups)
	}
	began := time.Now()
	r.kill("a", container.Stopped)
	linuxtest.Eventually(t, "batch is empty", func() bool { return len(r.Batch().Children()) == 0 })
	if took := time.Since(began); took > 7*time.Second {
		t.Errorf("a sweeper stayed for %v", took)
	}
}
