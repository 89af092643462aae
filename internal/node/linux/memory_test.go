//go:build linux

package linux_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func needsDisk(t *testing.T) {
	var fs unix.Statfs_t
	if unix.Statfs(t.TempDir(), &fs) == nil && fs.Type == unix.TMPFS_MAGIC {
		t.Skip("the temporary folder is in memory, where a file is no cache")
	}
}

func (r *rig) serviceHolds(name string, least, most grant.Bytes) {
	r.t.Helper()
	r.until(fmt.Sprintf("%s counts at %v to %v", name, least, most), func() bool {
		for _, s := range r.sample.Services {
			if s.Name == name {
				return s.Memory >= least && s.Memory <= most && r.sample.OtherMemory < 48*grant.MiB
			}
		}
		return false
	})
}

// squeeze caps a service below its use. On v1 a write gives up at the first pass of reclaim that frees nothing, as one
// over pages in use may, and the next write goes on from there.
func squeeze(t *testing.T, s *linuxtest.Service, limit grant.Bytes) {
	t.Helper()
	linuxtest.Eventually(t, "the service fits in "+limit.String(), func() bool {
		err := s.Group.SetMemory(limit)
		if err != nil && !cgroup.IsBusy(err) {
			t.Fatal(err)
		}
		return err == nil
	})
}

func TestHotCacheIsAServicesOwnUpToItsRequestAndColdCacheIsLent(t *testing.T) {
	n := newNode(t, 2)
	needsDisk(t)
	n.Service("mapped", "scan=200Mi", "cold=100Mi", "say").Heard()
	n.Service("read", "cache=200Mi", "say").Heard()
	n.Service("small", "cache=200Mi", "say").Heard()
	r := open(t, n, linux.Rule{Cgroup: "small", Request: grant.Resources{Memory: 100 * grant.MiB}}, linux.Rule{Cgroup: "*"})
	r.serviceHolds("mapped", 200*grant.MiB, 250*grant.MiB)
	r.serviceHolds("read", 190*grant.MiB, 250*grant.MiB)
	r.serviceHolds("small", 100*grant.MiB, 100*grant.MiB)
}

func TestAServiceThatRefaultsWantsMoreThanItHolds(t *testing.T) {
	n := newNode(t, 2)
	needsDisk(t)
	db := n.Service("db", "scan=200Mi", "say")
	db.Heard()
	r := open(t, n, linux.Rule{Cgroup: "db", Request: grant.Resources{Memory: 400 * grant.MiB}})
	squeeze(t, db, 100*grant.MiB)
	r.serviceHolds("db", 0, 400*grant.MiB)
	r.read()
	time.Sleep(time.Second) // So that no reading is from before the squeeze.
	r.serviceHolds("db", 120*grant.MiB, 400*grant.MiB)
	if err := db.Group.SetMemory(linuxtest.Memory); err != nil {
		t.Fatal(err)
	}
	r.serviceHolds("db", 200*grant.MiB, 240*grant.MiB)
}

func TestSwappedPagesAreNotLent(t *testing.T) {
	n := newNode(t, 1)
	if !strings.Contains(readFile("/proc/swaps"), "\n") {
		t.Skip("this machine has no swap")
	}
	web := n.Service("web", "hold=200Mi", "say")
	web.Heard()
	r := open(t, n, linux.Rule{Cgroup: "web", Request: grant.Resources{Memory: 400 * grant.MiB}})
	squeeze(t, web, 64*grant.MiB)
	r.read()
	r.serviceHolds("web", 200*grant.MiB, 270*grant.MiB)
}

func TestProtectedCacheIsNotLent(t *testing.T) {
	n := newNode(t, 1)
	if needsDisk(t); !n.Scope.Parent.V2 {
		t.Skip("only v2 protects memory")
	}
	r := open(t, n, linux.Rule{Cgroup: "*"})
	for _, file := range []string{"memory.min", "memory.low"} {
		name := "has-" + file
		s := n.Service(name, "cold=150Mi", "say")
		s.Heard()
		if err := os.WriteFile(filepath.Join(s.Group.String(), file), []byte("120M"), 0); err != nil {
			t.Fatal(err)
		}
		r.serviceHolds(name, 120*grant.MiB, 120*grant.MiB)
	}
}

func TestFilesLeftInASharedTmpfsCountAsUsedAndHoldNobodyUp(t *testing.T) {
	n := newNode(t, 2)
	shared, err := os.MkdirTemp("/dev/shm", "sublet-test") //nolint:usetesting // It must be a tmpfs.
	if err != nil || os.Chmod(shared, 0o777) != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(shared)
	n.Containers.Shared = append(n.Containers.Shared, shared)
	r := open(t, n)
	r.load("neighbour", 64*grant.MiB)
	want := grant.Resources{CPU: grant.Core, Memory: 400 * grant.MiB}
	r.limit(want)
	r.start("litter", spec(300*grant.MiB, "sh", "-c", "dd if=/dev/zero of="+shared+"/file bs=1M count=200"))
	for r.get("litter").Phase != host.Gone {
		if own, _ := n.Batch().Leaf("c-neighbour").Limits(); own.CPU != 0 {
			t.Fatalf("the neighbour is held to %v", own.CPU)
		}
	}
	r.expectEnd("litter", container.Exited, 0)
	r.until("the file counts as used by others", func() bool {
		return r.sample.OtherMemory > 190*grant.MiB && r.sample.BatchMemory < 48*grant.MiB
	})
	r.with(func() { r.h.Forget("litter") })
	r.load("next", 330*grant.MiB, "hold=300Mi") // The file takes none of what is lent.
	if err := os.RemoveAll(shared); err != nil {
		t.Fatal(err)
	}
	r.until("it counts no more", func() bool { return r.sample.OtherMemory < 32*grant.MiB })
	r.inForce(want)
}

func TestAVictimThatAnotherProgramFrozeIsMadeToDie(t *testing.T) {
	n := newNode(t, 1)
	if !n.Batch().CanFreeze() {
		t.Skip("there is no freezer")
	}
	r := open(t, n)
	r.load("victim", 128*grant.MiB, "hold=100Mi")
	if err := n.Batch().Freeze(); err != nil {
		t.Fatal(err)
	}
	defer n.Batch().Thaw() //nolint:errcheck // Removing the node fails if this does.
	r.with(func() { r.limits.Hurry = true })
	r.kill("victim", container.ReclaimedMemory)
	r.expectEnd("victim", container.ReclaimedMemory, 137)
}

// trimmed starts a container that writes a file before the given steps, and waits until batch is down to 128 MiB of cache.
func trimmed(t *testing.T, n *linuxtest.Node, size string, steps ...string) *rig {
	needsDisk(t)
	n.Containers.Volume.Exactly = 640 * grant.MiB
	r := open(t, n)
	r.with(func() { r.limits.Cache = 128 * grant.MiB })
	r.load("a", 900*grant.MiB, append([]string{"cold=" + size, "say=ready"}, steps...)...)
	meter, err := n.Batch().Meter()
	if err != nil {
		t.Fatal(err)
	}
	defer meter.Close()
	linuxtest.Eventually(t, "its cache is trimmed", func() bool {
		usage, _ := meter.Memory()
		return usage.Clean < 160*grant.MiB
	})
	return r
}

func TestBatchIsHeldToItsCacheAndStillGrowsToItsRequest(t *testing.T) {
	const strides = 10
	n := newNode(t, 1)
	var steps []string
	for i := range strides {
		steps = append(steps, "await="+n.File(fmt.Sprint(i)), "grow=80Mi", fmt.Sprint("say=stride ", i))
	}
	r := trimmed(t, n, "500Mi", append(steps, "exit=0")...)
	for i := range strides {
		r.with(func() { // Each stride has one step before it, and none during it.
			r.stepLocked()
			n.Signal(fmt.Sprint(i))
			linuxtest.Eventually(t, "it has grown or ended", func() bool {
				chunk, _ := r.h.ReadLog(link.LogQuery{ID: "a"})
				return chunk.Done || strings.Contains(string(chunk.Data), fmt.Sprint("stride ", i))
			})
		})
	}
	r.expectEnd("a", container.Exited, 0)
}

func TestAContainerThatOutgrowsBatchsCacheWaitsForALateAgent(t *testing.T) {
	n := newNode(t, 1)
	if !n.Scope.Parent.V2 {
		t.Skip("only v2 has a limit that does not kill")
	}
	r := trimmed(t, n, "140Mi", "await="+n.File("grow"), "grow=200Mi", "exit=0")
	r.with(func() {
		n.Signal("grow")
		meter, err := n.Batch().Meter()
		if err != nil {
			t.Fatal(err)
		}
		defer meter.Close()
		linuxtest.Eventually(t, "it has pushed out the cache", func() bool {
			usage, _ := meter.Memory()
			return usage.Clean < 32*grant.MiB
		})
		time.Sleep(2 * time.Second)
	})
	r.expectEnd("a", container.Exited, 0)
}

func TestASampleRefreshesTheContainersThatWereListedBeforeIt(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.load("a", 256*grant.MiB, "say=ready", "await="+r.File("grow"), "hold=200Mi", "append="+r.File("grown"))
	r.with(func() {
		listed := r.h.Containers()
		r.Signal("grow")
		linuxtest.Eventually(t, "it has grown", func() bool { return readFile(r.File("grown")) != "" })
		if err := r.h.Sample(new(host.Sample)); err != nil || listed[0].Memory < 200*grant.MiB {
			t.Errorf("%+v, %v", listed[0], err)
		}
	})
}

func TestCapacityFollowsMemoryThatShrinks(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n)
	for _, size := range []grant.Bytes{600 * grant.MiB, linuxtest.Memory} {
		if err := n.Scope.Parent.Only(cgroup.Memory).SetMemory(size); err != nil {
			t.Fatal(err)
		}
		r.until("the capacity is "+size.String(), func() bool { return r.sample.Capacity.Memory == size })
	}
}
