//go:build linux

package linux_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/driver/exec"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// allowed returns what a new container may use, from one of the lists in /proc/self/status.
func (r *rig) allowed(list string) cgroup.Set {
	r.t.Helper()
	text := r.run(container.ID("c"+strconv.Itoa(len(r.containers()))), shell("grep "+list+" /proc/self/status"))
	set, err := cgroup.ParseCPUs(strings.TrimSpace(strings.TrimPrefix(text, list+":")))
	if err != nil {
		r.t.Fatal(err)
	}
	return set
}

func (r *rig) hasCPUs(want cgroup.Set) {
	r.t.Helper()
	r.until("the capacity is the CPUs "+want.String(), func() bool { return r.sample.Capacity.CPU == grant.MilliCPU(len(want))*grant.Core })
	linuxtest.Eventually(r.t, "batch may use just "+want.String(), func() bool { return slices.Equal(r.allowed("Cpus_allowed_list"), want) })
}

// pinned starts a service that is held to some CPUs or memory nodes.
func pinned(t *testing.T, n *linuxtest.Node, name string, r cgroup.Resource, to cgroup.Set, steps ...string) *linuxtest.Service {
	t.Helper()
	if err := n.Scope.Parent.Delegate(cgroup.CPUSet); err != nil {
		t.Fatal(err)
	}
	s := n.Service(name, append(steps, "say")...)
	s.Heard()
	if err := s.Group.Confine(r, to, nil); err != nil {
		t.Fatal(err)
	}
	return s
}

// cpuUse returns the cores that services and the rest of the machine are said to use, over a second.
func (r *rig) cpuUse() float64 {
	total := func(s host.Sample) time.Duration {
		for _, v := range s.Services {
			s.OtherCPU += v.CPU
		}
		return s.OtherCPU
	}
	before := r.read()
	time.Sleep(time.Second)
	after := r.read()
	return float64(total(after)-total(before)) / float64(after.At.Sub(before.At))
}

func twoCores(t *testing.T) (n *linuxtest.Node, all, first cgroup.Set) {
	t.Helper()
	n = newNode(t, 4)
	all, _ = cgroup.ParseCPUs(n.Scope.CPUs)
	isolated, _ := cgroup.IsolatedCPUs()
	all = all.Without(isolated)
	if first, _ = cgroup.WholeCores(all[:1]); len(all.Without(first)) == 0 {
		t.Skip("this test needs two cores")
	}
	return n, all, first
}

func TestBatchStaysOffTheCoreThatAServiceHasToItself(t *testing.T) {
	n, all, core := twoCores(t)
	r := open(t, n, linux.Rule{Cgroup: "p*", Request: grant.Resources{CPU: grant.Core}})
	r.hasCPUs(all)
	service := pinned(t, n, "pinned", cgroup.CPUs, all[:1], "spin")
	r.hasCPUs(all.Without(core))
	linuxtest.Eventually(t, "the gateway stays off it too", func() bool {
		text, _ := os.ReadFile(filepath.Join(n.Scope.Parent.Child(n.Scope.Name + exec.GatewaySuffix).Dirs[cgroup.CPUSet], "cpuset.cpus"))
		return strings.TrimSpace(string(text)) == all.Without(core).String()
	})
	if s := r.read(); s.Services[0].Request.CPU != 0 || r.read().Services[0].CPU != s.Services[0].CPU {
		t.Errorf("a service on its own core counts against the others: %+v", s.Services[0])
	}
	service.Stop()
	r.hasCPUs(all)
}

func TestASharedPoolOfCPUsIsLent(t *testing.T) {
	n, all, _ := twoCores(t)
	pinned(t, n, "pod-a", cgroup.CPUs, all[1:])
	pinned(t, n, "pod-b", cgroup.CPUs, all[1:])
	r := open(t, n, linux.Rule{Cgroup: "pod-*"})
	r.hasCPUs(all)
}

func TestCPUsThatTheKubeletKeepsItsPodsOffAreNoCapacity(t *testing.T) {
	n, all, _ := twoCores(t)
	makeParent(t, n, "kubepods")
	makeParent(t, n, "kubepods/pod")
	n.Service("kubepods/pod/sandbox", "say").Heard() // The kubelet pins only the containers.
	pinned(t, n, "kubepods/pod/app", cgroup.CPUs, all[1:])
	pod := linux.Found{Cgroup: "kubepods/pod"} // It requests no CPU.
	r := openWith(t, n, linux.Findings{Services: []linux.Found{pod}})
	r.hasCPUs(all[1:])
}

func TestANodeWhoseCPUsAreAllTakenIsClosed(t *testing.T) {
	n, all, _ := twoCores(t)
	pinned(t, n, "pod-a", cgroup.CPUs, all[:1])
	pinned(t, n, "pod-b", cgroup.CPUs, all[1:])
	r := open(t, n, linux.Rule{Cgroup: "pod-*"})
	r.until("the node says why it is closed", func() bool { return strings.Contains(r.sample.Closed, "has to itself") })
}

func TestAServiceAtItsOwnQuotaShowsNoPressure(t *testing.T) {
	n := newNode(t, 1)
	web := n.Service("web", "spin", "say")
	web.Heard()
	meter, err := web.Group.Meter()
	if err != nil || meter.WatchPressure(web.Group) != nil {
		t.Skip("the kernel does not track pressure")
	}
	defer meter.Close()
	r := open(t, n, linux.Rule{Cgroup: "web"})
	if err := web.Group.SetQuota(cgroup.QuotaFor(100)); err != nil {
		t.Fatal(err)
	}
	before := r.read().Services[0].Stalled
	from, _ := meter.Stalled()
	time.Sleep(4 * time.Second)
	if to, _ := meter.Stalled(); to < from+3*time.Second {
		t.Skipf("this kernel counted only %v of a wait for a quota as pressure", to-from)
	}
	if stalled := r.read().Services[0].Stalled - before; stalled > time.Second {
		t.Errorf("of 3 s that it waited for its own quota, %v count as pressure", stalled)
	}
}

// wholeGuest makes a node of all of a guest that has SMT, NUMA and an isolated CPU. `.ci/kernel topology` boots one.
func wholeGuest(t *testing.T) (n *linuxtest.Node, usable cgroup.Set) {
	t.Helper()
	if os.Getenv("SUBLET_TEST_TOPOLOGY") == "" {
		t.Skip("this test changes the whole machine, so it runs only in a guest")
	}
	n = linuxtest.NewNode(t, 1)
	root, err := cgroup.Find("/")
	if err != nil {
		t.Fatal(err)
	}
	n.Scope = linux.Scope{Parent: root, Name: "batch"}
	online, _ := cgroup.OnlineCPUs()
	isolated, _ := cgroup.IsolatedCPUs()
	nodes, _ := cgroup.MemoryNodes()
	if core, _ := cgroup.WholeCores(online[:1]); len(core) < 2 || len(isolated) == 0 || len(nodes) < 2 {
		t.Fatalf("the guest has the core %v, the isolated CPUs %v and the memory nodes %v", core, isolated, nodes)
	}
	return n, online.Without(isolated)
}

func TestTopologyLeavesOutIsolatedOfflineAndSiblingCPUs(t *testing.T) {
	n, usable := wholeGuest(t)
	r := open(t, n, linux.Rule{Cgroup: "p*", Request: grant.Resources{CPU: grant.Core}})
	r.hasCPUs(usable)

	last := usable[len(usable)-1:]
	for _, state := range []struct {
		online string
		want   cgroup.Set
	}{{"0", usable.Without(last)}, {"1", usable}} {
		if err := os.WriteFile("/sys/devices/system/cpu/cpu"+strconv.Itoa(last[0])+"/online", []byte(state.online), 0); err != nil {
			t.Fatal(err)
		}
		r.hasCPUs(state.want)
	}

	emulation := r.cpuUse() // The test's own work is not small on such a machine.
	pinned(t, n, "pinned", cgroup.CPUs, cgroup.Set{2}, "spin")
	r.hasCPUs(usable.Without(cgroup.Set{2, 3}))
	if used := r.cpuUse() - emulation; used > 0.6 {
		t.Errorf("%.2f more cores count as used, though the only service runs on its own", used)
	}
}

func TestTopologyKeepsBatchOffTheMemoryNodeOfABoundService(t *testing.T) {
	n, _ := wholeGuest(t)
	r := open(t, n, linux.Rule{Cgroup: "b?und*"})
	before := r.read()
	pinned(t, n, "bound", cgroup.Mems, cgroup.Set{1})
	linuxtest.Eventually(t, "batch has only the other node", func() bool { return slices.Equal(r.allowed("Mems_allowed_list"), cgroup.Set{0}) })
	if after := r.read(); after.OtherMemory-before.OtherMemory < before.Capacity.Memory/3 {
		t.Errorf("what can't be lent went from %v to %v, of %v on two nodes", before.OtherMemory, after.OtherMemory, before.Capacity.Memory)
	}
	pinned(t, n, "bound-too", cgroup.Mems, cgroup.Set{0})
	r.until("the node says why it is closed", func() bool { return strings.Contains(r.sample.Closed, "memory nodes") })
}

func TestTopologyKeepsBatchOffTheMemoryNodeThatAPolicyBindsAServiceTo(t *testing.T) {
	n, _ := wholeGuest(t)
	r := open(t, n, linux.Rule{Cgroup: "b?und*"})
	n.Service("bound", "membind=1", "say").Heard()
	linuxtest.Eventually(t, "batch has only the other node", func() bool { return slices.Equal(r.allowed("Mems_allowed_list"), cgroup.Set{0}) })
}

// systemd does this at each daemon-reload, if no unit has IO settings.
func TestTheIOControllerCannotBeTurnedOffAboveBatch(t *testing.T) {
	n := newNode(t, 1)
	if !slices.Contains(strings.Fields(readFile(filepath.Join(n.Scope.Parent.String(), "cgroup.controllers"))), "io") {
		t.Skip("this test needs the io controller of cgroup v2")
	}
	open(t, n)
	if os.WriteFile(filepath.Join(n.Scope.Parent.String(), "cgroup.subtree_control"), []byte("-io"), 0) == nil {
		t.Error("batch lost its IO limits")
	}
}
