//go:build linux

package linux_test

import (
	"cmp"
	"os"
	"os/exec"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// loadIndex has a cgroup write a file of 256 MiB, whose pages it is then charged for.
func loadIndex(t *testing.T, n *linuxtest.Node) (loader cgroup.Group, file string) {
	t.Helper()
	needsDisk(t)
	loader, file = n.Scope.Parent.Child("loader"), n.File("index")
	const script = `echo 0 >"$0/cgroup.procs" && dd if=/dev/zero of="$1" bs=1M count=256 conv=fsync`
	if err := cmp.Or(loader.Make(), exec.Command("sh", "-c", script, loader.Dirs[cgroup.Memory], file).Run()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = os.Remove(file)
		linuxtest.Eventually(t, "the group is removed", func() bool { return loader.Remove() == nil })
	})
	return loader, file
}

func TestHotCacheCountsForTheServiceThatUsesItWhoeverIsCharged(t *testing.T) {
	for _, use := range []string{"map", "read"} {
		for _, charged := range []string{"live", "removed"} {
			t.Run(use+" "+charged, func(t *testing.T) {
				n := newNode(t, 1)
				loader, index := loadIndex(t, n)
				if charged == "removed" {
					// Not by Remove, which drops the group's cache.
					linuxtest.Eventually(t, "the group is removed", func() bool { return os.Remove(loader.Dirs[cgroup.Memory]) == nil })
				}
				n.Service("idle", "say").Heard()
				n.Service("search", use+"="+index, "say").Heard()
				r := open(t, n, linux.Rule{Cgroup: "idle"}, linux.Rule{Cgroup: "search"})
				r.until("the index counts for the one that uses it", func() bool {
					search, idle := named(&r.sample, "search").Memory, named(&r.sample, "idle").Memory
					return search >= 200*grant.MiB && search < 350*grant.MiB && idle < 100*grant.MiB
				})
			})
		}
	}
}

func TestColdCacheAndBatchsOwnCountForNoService(t *testing.T) {
	n := newNode(t, 1)
	loadIndex(t, n)
	program := "read=" + linuxtest.Program("load") // So that it has read enough to be given them.
	n.Service("web", program, program, program, "say").Heard()
	r := open(t, n, linux.Rule{Cgroup: "web"})
	r.load("reader", 400*grant.MiB, "cache=100Mi", "scan=100Mi")
	began := r.read().At
	r.until("the service could have been given them", func() bool { return r.sample.At.Sub(began) > 7*time.Second })
	if counted := r.read().Services[0].Memory; counted > 90*grant.MiB {
		t.Errorf("the service counts at %v", counted)
	}
}
