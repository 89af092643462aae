//go:build linux

package linux_test

import (
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
)

func TestAServicesHeapCountsThoughItWasOnceFreedLazily(t *testing.T) {
	n := newNode(t, 1)
	n.Service("web", "reused=200Mi", "say").Heard()
	open(t, n, linux.Rule{Cgroup: "web"}).serviceHolds("web", 190*grant.MiB, 250*grant.MiB)
}

func TestASweepLeavesAProgramThePagesThatItGaveBack(t *testing.T) {
	r := collapsing(t)
	r.load("a", 256*grant.MiB, "freed=120Mi", "hold=40Mi", "say=ready", "await="+r.File("grow"), "grow=140Mi", "exit=0")
	r.await("a", "has been read", func(c host.Container) bool { return c.Memory >= 40*grant.MiB })
	r.bound(host.ContainerLimits{ID: "a", Collapse: true})
	r.await("a", "has been swept", func(c host.Container) bool { return c.Collapsed && c.Huge >= 30*grant.MiB })
	r.bound()
	r.Signal("grow")
	r.expectEnd("a", container.Exited, 0)
}

func TestALockedFileHidesNoLazilyFreedHeapOfAProgramThatNoRuleNames(t *testing.T) {
	n := newNode(t, 1)
	n.Service("stray", "lock=100Mi", "reused=100Mi", "say").Heard()
	r := open(t, n)
	r.until("both count", func() bool { return r.sample.OtherMemory >= 190*grant.MiB && r.sample.OtherMemory <= 260*grant.MiB })
}
