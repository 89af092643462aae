//go:build linux

package linux_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestBatchStartsAndExitsDoNotMoveTheRestOfTheMachine(t *testing.T) {
	n := newNode(t, 2)
	n.Service("web", "hold=64Mi", "say").Heard()
	n.Service("daemon", "hold=32Mi", "say").Heard()
	r := open(t, n, linux.Rule{Cgroup: "web"})
	before := r.read()
	var others []grant.Bytes
	for i := range 20 {
		id := container.ID(fmt.Sprint("short-", i))
		if i%2 == 0 {
			r.start(id, spec(256*grant.MiB, linuxtest.Load("spin", "hold=128Mi", "exit=0")...))
		} else {
			r.load(id, 256*grant.MiB, "spin", "hold=128Mi")
			r.kill(id, container.ReclaimedCPU) // It dies in another group, which must count as batch too.
		}
		for r.get(id).Phase != host.Gone {
			others = append(others, r.read().OtherMemory)
			time.Sleep(5 * time.Millisecond)
		}
	}
	after := r.read()
	if batch, other := after.BatchCPU-before.BatchCPU, after.OtherCPU-before.OtherCPU; other > batch/10 {
		t.Errorf("batch used %v, and an idle daemon was booked %v", batch, other)
	}
	slices.Sort(others)
	// A reading that the scheduler interrupts three times running may be torn, so the extremes are left out.
	for _, other := range []grant.Bytes{others[len(others)/20], others[len(others)*19/20]} {
		if moved := other - before.OtherMemory; max(moved, -moved) > 16*grant.MiB || other < 32*grant.MiB {
			t.Errorf("the rest of the machine's memory moved from %v to %v", before.OtherMemory, other)
		}
	}
}

func TestCleanCacheIsNotUse(t *testing.T) {
	n := newNode(t, 2)
	n.Containers.Volume.Exactly = 640 * grant.MiB
	needsDisk(t)
	web := n.Service("web", "hold=64Mi", "say", "await="+n.File("grow"), "hold=640Mi", "say")
	web.Heard()
	r := open(t, n, linux.Rule{Cgroup: "web"})
	r.load("reader", 600*grant.MiB, "hold=64Mi", "cache=400Mi")
	r.until("batch counts at its anonymous memory", func() bool {
		c := r.h.Containers()[0]
		return r.sample.BatchMemory < 128*grant.MiB && r.sample.OtherMemory < 32*grant.MiB && c.Memory > 60*grant.MiB && c.Memory < 128*grant.MiB
	})
	n.Signal("grow") // Into memory that only the cache's going leaves room for.
	web.Heard()
	if s := r.read(); s.Services[0].Memory < 700*grant.MiB || r.get("reader").Phase != host.Live {
		t.Errorf("the service holds %v, and the reader is %+v", s.Services[0].Memory, r.get("reader"))
	}
}

func TestNoRateIsTakenAcrossARestart(t *testing.T) {
	n := newNode(t, 2)
	web := n.Service("web", "spin", "hold=64Mi", "say")
	web.Heard()
	r := open(t, n, linux.Rule{Cgroup: "web"})
	unseen := r.read().Services[0].CPU
	r.until("the service was seen to run", func() bool { return r.sample.Services[0].CPU > unseen+time.Second })
	first := r.read()

	r.with(func() { web.Stop() }) // No sample sees it half dead.
	gap := r.read()
	if len(gap.Services) != 1 || gap.Services[0].CPU <= first.Services[0].CPU || gap.Services[0].Memory < 64*grant.MiB {
		t.Fatalf("between its lives the service went from %+v to %+v", first.Services, gap.Services)
	}
	n.Service("web", "spin", "say").Heard()
	r.until("it is a new instance", func() bool {
		return len(r.sample.Services) == 1 && r.sample.Services[0].Instance != first.Services[0].Instance
	})
	second := r.read()
	if second.OtherCPU < first.OtherCPU || second.Services[0].Workload != first.Services[0].Workload {
		t.Errorf("after the restart: %+v; before: %+v", second, first)
	}

	if !n.Scope.Parent.V2 { // On v1 anyone can also reset the counter in place.
		r.until("it has run again", func() bool { return r.sample.Services[0].CPU > time.Second })
		if err := os.WriteFile(filepath.Join(web.Group.Dirs[cgroup.CPUAcct], "cpuacct.usage"), []byte("0"), 0); err != nil {
			t.Fatal(err)
		}
		if third := r.read(); third.Services[0].Instance == second.Services[0].Instance {
			t.Errorf("a reset counter kept its instance: %+v", third.Services)
		}
	}
}

func TestServicesComeAndGo(t *testing.T) {
	n := newNode(t, 1)
	for _, slice := range []string{"system.slice", "system.slice/system-web.slice"} {
		if g := n.Scope.Parent.Child(slice); g.Make() != nil || g.Delegate() != nil {
			t.Fatal("could not make", slice)
		}
	}
	request := grant.Resources{CPU: 500, Memory: 100 * grant.MiB}
	r := open(t, n, linux.Rule{Unit: "web@*.service", Request: request}, linux.Rule{Cgroup: "system.slice/*/*"}, linux.Rule{Cgroup: "*"})
	if s := r.read(); len(s.Services) != 1 || s.Services[0].Name != "system.slice" {
		t.Fatalf("* found %+v; want the slice, and not batch", s.Services)
	}
	web := n.Service("system.slice/system-web.slice/web@1.service", "hold=32Mi", "say")
	db := n.Service("system.slice/system-web.slice/db.service", "say")
	web.Heard()
	db.Heard()
	if err := db.Group.SetMemory(200 * grant.MiB); err != nil {
		t.Fatal(err)
	}
	describe := func() string {
		var all []string
		for _, s := range r.sample.Services {
			all = append(all, fmt.Sprintf("%s requests %v", filepath.Base(s.Name), s.Request))
		}
		slices.Sort(all)
		return strings.Join(all, "; ")
	}
	r.until("each counts once, under its first rule", func() bool {
		return describe() == "db.service requests 1 cores, 200Mi; system.slice requests 1 cores, 1.0Gi; web@1.service requests 0.5 cores, 100Mi"
	})
	web.Stop()
	r.until("one has gone", func() bool {
		return describe() == "db.service requests 1 cores, 200Mi; system.slice requests 1 cores, 1.0Gi"
	})
}

func TestPressureShowsAServiceWaiting(t *testing.T) {
	n := newNode(t, 1)
	web := n.Service("web", "spin", "say")
	web.Heard()
	if m, err := web.Group.Meter(); err != nil || m.WatchPressure(web.Group) != nil {
		t.Skip("the kernel does not track pressure")
	}
	n.Service("rival", "spin")
	r := open(t, n, linux.Rule{Cgroup: "web"})
	r.until("the service has waited, and its rival counts as used", func() bool {
		return r.sample.Services[0].Stalled > 200*time.Millisecond && r.sample.OtherCPU > 200*time.Millisecond
	})
}

func TestAMisnamedTreeIsRefusedByName(t *testing.T) {
	n := newNode(t, 1)
	n.Service("kubepods.slice")
	for _, pattern := range []string{"kubepods", "kubepods/*/*"} {
		_, err := linux.NewRules(n.Scope, []linux.Rule{{Cgroup: pattern}})
		if err == nil || !strings.Contains(err.Error(), `no "kubepods"; it does have "kubepods.slice"`) {
			t.Errorf("%s: %v", pattern, err)
		}
	}
}

func TestAGrowingServiceWakesTheAgent(t *testing.T) {
	n := newNode(t, 2)
	web := n.Service("web", "say", "await="+n.File("grow"), "hold=300Mi", "say")
	web.Heard()
	r := open(t, n, linux.Rule{Cgroup: "web"})
	r.load("grower", 400*grant.MiB, "say=ready", "await="+n.File("batch"), "hold=300Mi", "say=grown")
	r.with(func() { r.limits.WakeAt = 200 * grant.MiB })
	r.step()
	n.Signal("batch")
	r.hear("grower", "grown")
	r.with(func() { // No step runs in here.
		if len(r.h.Wake()) > 0 {
			t.Error("batch's own growth woke the agent")
		}
		n.Signal("grow")
		select {
		case <-r.h.Wake():
		case <-time.After(linuxtest.Patience):
			t.Error("the service's growth did not wake the agent")
		}
	})
}

func TestTheWholeMachineIsReadWithoutPrivileges(t *testing.T) {
	parent, err := cgroup.Find(".")
	if err != nil {
		t.Skip(err)
	}
	o, err := linux.Observe(t.Context(), linux.Scope{Parent: parent, Name: "no-such-batch"}, []linux.Source{linux.Floor{Memory: grant.GiB}})
	if err != nil {
		t.Fatal(err)
	}
	defer o.Close()
	var s host.Sample
	linuxtest.Eventually(t, "this test's own work shows", func() bool {
		for began := time.Now(); time.Since(began) < 20*time.Millisecond; {
			err = o.Sample(&s)
		}
		return err != nil || s.OtherCPU > 100*time.Millisecond
	})
	if err != nil || s.OtherMemory <= 0 || s.OtherMemory >= s.Capacity.Memory || s.Capacity.CPU < grant.Core || s.MemoryFloor != grant.GiB {
		t.Errorf("%+v, %v", s, err)
	}
}

func TestAStoppedServiceClaimsItsRequestOnce(t *testing.T) {
	n := newNode(t, 1)
	web, request := n.Service("web.service", "say"), grant.Resources{CPU: 500, Memory: 100 * grant.MiB}
	web.Heard()
	r := open(t, n, linux.Rule{Unit: "web.service", Name: "shop", Request: request})
	r.until("the service is seen", func() bool { return len(r.sample.Services) == 1 })
	web.Stop()
	r.until("it is forgotten", func() bool {
		claimed := r.sample.Unannounced
		for _, s := range r.sample.Services {
			claimed = claimed.Add(s.Request)
		}
		if claimed != request {
			t.Errorf("it may claim %v", claimed)
		}
		return t.Failed() || len(r.sample.Services) == 0
	})
}
