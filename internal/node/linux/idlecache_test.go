//go:build linux

package linux_test

import (
	"path/filepath"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/mono"
)

func TestTheKernelsNamesOfFilesAreIdleWhoeverLookedThemUp(t *testing.T) {
	n := newNode(t, 1)
	needsDisk(t)
	if n.Scope.Parent.V2 {
		t.Skip("cgroup v2 counts them apart")
	}
	for _, name := range []string{"web", "stray"} {
		s := n.Service(name, "miss=80000", "say")
		s.Heard()
		if kernel, err := grant.ParseBytes(readFile(filepath.Join(s.Group.String(), "memory.kmem.usage_in_bytes"))); err != nil || kernel < 30*grant.MiB {
			t.Skipf("this kernel keeps few missing names: %v, %v", kernel, err)
		}
	}
	meter, err := n.Scope.Parent.Child("web").Meter()
	if err != nil {
		t.Fatal(err)
	}
	defer meter.Close()
	r := open(t, n, linux.Rule{Cgroup: "web"})
	r.until("each counts at about its heap", func() bool {
		usage, err := meter.Memory()
		most := usage.Anonymous + 20*grant.MiB
		return err == nil && len(r.sample.Services) == 1 && r.sample.Services[0].Memory < most && r.sample.OtherMemory < most
	})
}

func TestCacheThatTurnsHotCountsOnlyOnceAContainerHasLeftItsRoom(t *testing.T) {
	n := newNode(t, 2)
	needsDisk(t)
	web := n.Service("web", "say", "await="+n.File("read"), "cache=200Mi", "say", "reread="+n.File("active"), "say")
	web.Heard()
	r := open(t, n, linux.Rule{Cgroup: "web"})
	r.load("a", 880*grant.MiB)
	n.Signal("read")
	web.Heard()
	meter, err := web.Group.Meter()
	if err != nil {
		t.Fatal(err)
	}
	defer meter.Close()
	linuxtest.Eventually(t, "its cache is active", func() bool {
		usage, err := meter.Memory()
		return err == nil && usage.ActiveCache >= 190*grant.MiB
	})
	n.Signal("active")
	web.Heard()
	activeAt := mono.Now()
	r.until("the agent has read that", func() bool { return r.sample.At.Sub(activeAt) > time.Second })
	if counted := r.read().Services[0].Memory; counted > 100*grant.MiB {
		t.Errorf("beside the container, the service counts at %v", counted)
	}
	r.kill("a", container.Stopped)
	r.serviceHolds("web", 190*grant.MiB, 250*grant.MiB)
}
