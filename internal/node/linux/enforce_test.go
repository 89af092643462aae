//go:build linux

package linux_test

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/mono"
)

func TestATinyLimitIsHeldAtTheKernelsLeast(t *testing.T) {
	r := open(t, newNode(t, 1))
	const memory = 512 * grant.MiB
	for _, step := range [][2]grant.MilliCPU{{1000, 1000}, {5, cgroup.LeastCPU}, {700, 700}, {50, 50}, {0, cgroup.LeastCPU}, {100, 100}} {
		r.limit(grant.Resources{CPU: step[0], Memory: memory})
		r.read()
		r.inForce(grant.Resources{CPU: step[1], Memory: memory})
	}
}

func TestALimitThatCannotBeWrittenIsAnError(t *testing.T) {
	n := newNode(t, 1)
	if n.Scope.Parent.V2 {
		t.Skip("only v1 can be made to refuse a quota")
	}
	r := open(t, n)
	stray := n.Batch().Leaf("stray") // v1 refuses a quota under a child's.
	r.until("a child has a quota", func() bool { return cmp.Or(stray.Make(), stray.SetQuota(cgroup.QuotaFor(900))) == nil })
	r.limit(grant.Resources{CPU: 200, Memory: grant.GiB})
	r.until("the step fails, and names the file", func() bool { return r.err != nil && strings.Contains(r.err.Error(), "cpu.cfs_quota_us") })
	if err := liftQuota(stray); err != nil {
		t.Fatal(err)
	}
	r.until("it works again", func() bool { return r.err == nil })
	r.inForce(grant.Resources{CPU: 200, Memory: grant.GiB})
}

func TestWipedLimitsAreRepairedInOneStep(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n)
	want := grant.Resources{CPU: 400, Memory: 256 * grant.MiB}
	r.limit(want)
	r.inForce(want)
	r.step()
	idle := cpuFile(n.Batch(), "cpu.idle")
	before := r.h.Repairs()
	r.with(func() {
		if err := cmp.Or(liftQuota(n.Batch()), n.Batch().SetMemory(100*grant.GiB), os.WriteFile(idle, []byte("0"), 0)); err != nil {
			t.Fatal(err)
		}
		if err := r.h.Enforce(r.limits); err != nil {
			t.Fatal(err)
		}
		if got, _ := n.Batch().Limits(); got.CPU > want.CPU || got.CPU == 0 || readFile(idle) != "1" {
			t.Errorf("after one step the quota is %v, and cpu.idle is %s", got.CPU, readFile(idle))
		}
	})
	r.inForce(want)
	if counted := r.h.Repairs() - before; counted < 3 {
		t.Errorf("%d repairs were counted; want 3", counted)
	}
}

func TestBatchThatIsStoppedCanStillLeaveTheKernel(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n)
	r.load("a", 64*grant.MiB)
	for _, limit := range []grant.MilliCPU{0, 500} {
		r.with(func() { r.limits.CPU = limit })
		r.read()
		r.with(func() {
			if idle := readFile(cpuFile(n.Batch(), "cpu.idle")) == "1"; idle != (limit > 0) {
				t.Errorf("under a limit of %v, idle is %v", limit, idle)
			}
		})
	}
}

func TestRemovedGroupsArePutBack(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n)
	r.with(func() {
		if err := n.Batch().Remove(); err != nil {
			t.Fatal(err)
		}
		if r.h.Sample(new(host.Sample)) == nil {
			t.Error("a missing group was read without an error")
		}
	})
	r.inForce(grant.Resources{CPU: grant.Core, Memory: linuxtest.Memory})
	r.run("after", shell("true"))
}

func TestACapBelowUseKillsNothingAndFollowsTheMemory(t *testing.T) {
	r := open(t, newNode(t, 2))
	for _, id := range []container.ID{"a", "b", "c"} {
		r.load(id, 128*grant.MiB, "hold=110Mi")
	}
	want := grant.Resources{CPU: 300, Memory: 288 * grant.MiB}
	r.limit(want)
	r.read()
	r.inForce(grant.Resources{CPU: want.CPU, Memory: 3 * 128 * grant.MiB}) // The CPU does not wait for the memory.
	r.kill("b", container.ReclaimedMemory)
	r.expectEnd("b", container.ReclaimedMemory, 137)
	r.inForce(want)
	if a, c := r.get("a"), r.get("c"); a.Phase != host.Live || c.Phase != host.Live {
		t.Errorf("the others are %+v and %+v", a, c)
	}
}

func TestAServiceWithALowWeightStillWins(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n, linux.Rule{Cgroup: "w*"})
	r.load("spinner", 64*grant.MiB, "spin")
	web := n.Service("web", "spin", "say")
	if err := web.Group.SetWeight(390); err != nil { // What a runtime makes of 1024 shares.
		t.Fatal(err)
	}
	web.Heard()
	r.until("the service is found", func() bool { return len(r.sample.Services) == 1 })
	before := r.read()
	r.until("the service has run", func() bool { return r.sample.Services[0].CPU > before.Services[0].CPU+2*time.Second })
	after := r.read()
	service, batch := after.Services[0].CPU-before.Services[0].CPU, after.BatchCPU-before.BatchCPU
	if share := float64(service) / float64(service+batch); share < 0.95 {
		t.Errorf("with no quota in the way, the service got %.2f of the core", share)
	}
}

func TestSqueezedContainersShareTheQuotaByRequest(t *testing.T) {
	r := open(t, newNode(t, 1))
	ids := []container.ID{"a", "b", "c", "d", "e", "f"}
	r.load("sleeper", 64*grant.MiB)
	for _, id := range ids {
		r.load(id, 64*grant.MiB, "spin")
	}
	r.with(func() { r.limits.CPU = 450 })
	var before []host.Container
	since := func() (each []time.Duration, all time.Duration) {
		for i, c := range r.h.Containers()[1:] {
			each, all = append(each, c.CPU-before[1+i].CPU), all+c.CPU-before[1+i].CPU
		}
		return each, all
	}
	r.with(func() { before = slices.Clone(r.h.Containers()) })
	r.until("batch has run", func() bool { _, all := since(); return all > 4*time.Second })
	r.with(func() {
		if each, all := since(); slices.Min(each) < all/time.Duration(len(ids))/3 {
			t.Errorf("six equal containers got %v", each)
		}
		if sleeper, spinner := r.h.Containers()[0], r.h.Containers()[1]; spinner.Denied < 2*time.Second || sleeper.Denied > spinner.Denied/2 {
			t.Errorf("a sleeper was denied %v, and a spinner %v", sleeper.Denied, spinner.Denied)
		}
	})
}

func TestALoneContainerIsCountedAsDeniedToo(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.load("alone", 64*grant.MiB, "spin")
	r.with(func() { r.limits.CPU = 50 })
	r.until("it has been denied a second", func() bool { return r.h.Containers()[0].Denied > time.Second })
}

func TestThreeKillsHaveThreeReasons(t *testing.T) {
	n := newNode(t, 2)
	n.Containers.Volume.Exactly = 640 * grant.MiB
	r := open(t, n)
	r.start("a", spec(64*grant.MiB, linuxtest.Load("hold=200Mi")...))
	r.expectEnd("a", container.OverMemory, 137)

	// B has filled its own cap with cache before, which must not make the kill look like its own doing.
	r.load("b", 300*grant.MiB, "cache=320Mi", "say=ready", "await="+n.File("grow"), "hold=250Mi")
	capped := grant.Resources{CPU: grant.Core, Memory: 128 * grant.MiB}
	r.limit(capped)
	r.inForce(capped)
	n.Signal("grow")
	r.expectEnd("b", container.KernelOOM, 137)

	r.load("c", 64*grant.MiB)
	r.kill("c", container.ReclaimedMemory)
	r.expectEnd("c", container.ReclaimedMemory, 137)
}

// killPromptly kills a container on a node whose one CPU is busy. It judges by the share of the CPU that the victim
// got to die with, not by the clock: inside the throttle that is about 0.003.
func killPromptly(r *rig, id container.ID) {
	r.t.Helper()
	before := r.read()
	r.with(func() { r.limits.Hurry = true })
	r.kill(id, container.ReclaimedMemory)
	end := r.end(id)
	r.with(func() { r.limits.Hurry = false })
	after := r.read()
	batch, rest := after.BatchCPU-before.BatchCPU, after.OtherCPU-before.OtherCPU
	r.t.Logf("%v came back in %v", before.BatchMemory-after.BatchMemory, after.At.Sub(before.At))
	if end.Reason != container.ReclaimedMemory || rest > time.Second && batch < rest/30 {
		r.t.Errorf("it ended as %+v, with %v of CPU to the service's %v", end, batch, rest)
	}
}

func TestAVictimDiesOutsideTheThrottle(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.load("survivor", 64*grant.MiB, "spin")
	r.load("victim", 512*grant.MiB, "hold=480Mi")
	r.limit(grant.Resources{Memory: linuxtest.Memory})
	r.Service("web", "spin", "spin", "say").Heard()
	killPromptly(r, "victim")
	if s := r.read(); s.BatchMemory > 64*grant.MiB || r.get("survivor").Phase != host.Live {
		t.Errorf("the victim is gone, but batch holds %v; the survivor is %+v", s.BatchMemory, r.get("survivor"))
	}
}

func TestAVictimThatHadBegunToExitIsHurriedToo(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n)
	r.load("survivor", 64*grant.MiB, "spin")
	r.load("victim", 900*grant.MiB, "hold=850Mi")
	r.until("its memory shows", func() bool { return r.h.Containers()[1].Memory > 800*grant.MiB })
	why := container.End{Reason: container.ReclaimedMemory}
	web := n.Service("web", "say", "await="+n.File("busy"), "spin", "spin")
	web.Heard()
	r.limit(grant.Resources{CPU: 100, Memory: linuxtest.Memory})
	r.with(func() { r.h.Warn("victim", why) }) // It dies of this, inside the throttle.
	r.until("it has begun to exit", func() bool { return r.sample.BatchMemory < 840*grant.MiB })
	n.Signal("busy")
	r.limit(grant.Resources{Memory: linuxtest.Memory})
	time.Sleep(host.Step)
	killPromptly(r, "victim")
	r.inForce(grant.Resources{CPU: cgroup.LeastCPU, Memory: linuxtest.Memory})
	r.limit(grant.Resources{CPU: 100, Memory: linuxtest.Memory})
	linuxtest.Eventually(t, "the throttle is as it was", func() bool {
		own, _ := n.Batch().Leaf("c-survivor").Limits()
		return own.CPU == 0 && readFile(cpuFile(n.Batch(), "cpu.idle")) == "1"
	})
}

func TestOneAgentAtATime(t *testing.T) {
	n := newNode(t, 1)
	open(t, n)
	other := n.Config
	other.StateDir, other.RunDir = t.TempDir(), t.TempDir()
	for _, cfg := range []linux.Config{n.Config, other} {
		if _, err := linux.Open(cfg); err == nil || !strings.Contains(err.Error(), "another agent") {
			t.Errorf("a second agent got %v", err)
		}
	}
}

func TestTheOffSwitchAndAFullDiskShow(t *testing.T) {
	n := newNode(t, 1)
	n.DiskReserve = 1 << 50
	r := open(t, n)
	if s := r.read(); s.SwitchedOff || !strings.Contains(s.Closed, n.StateDir) {
		t.Errorf("%+v", s)
	}
	for _, off := range []bool{true, false} {
		if err := linux.SwitchOff(n.StateDir, off); err != nil {
			t.Fatal(err)
		}
		r.until("the switch shows", func() bool { return r.sample.SwitchedOff == off })
	}
}

func TestAFullDiskOfImagesClosesTheNode(t *testing.T) {
	n := newNode(t, 1)
	n.DiskReserve, n.ImageDir = grant.MiB, "/proc" // It has no free block.
	if s := open(t, n).read(); !strings.Contains(s.Closed, "/proc") {
		t.Errorf("%+v", s)
	}
}

func TestAnIdleAgentLeavesNoCgroup(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n)
	r.run("brief", shell("true"))
	r.stop()
	for _, dir := range n.Scope.Parent.Dirs {
		if err := unix.Access(dir, unix.F_OK); !errors.Is(err, unix.ENOENT) {
			t.Errorf("%s is left: %v", dir, err)
		}
	}
}

// BenchmarkEnds times the way from a kill or an exit to Gone.
func BenchmarkEnds(b *testing.B) {
	for _, size := range []grant.Bytes{grant.MiB, 768 * grant.MiB} {
		for _, how := range []string{"kill", "exit"} {
			b.Run(how+"/"+size.String(), func(b *testing.B) {
				r := open(b, linuxtest.NewNode(b, 2))
				var ending time.Duration
				for i := 0; b.Loop(); i++ {
					id := container.ID(strconv.Itoa(i))
					r.load(id, size+64*grant.MiB, "hold="+size.String())
					time.Sleep(host.Step) // The kernel's lock on moves is quick only just after another move.
					began := mono.Now()
					if how == "kill" {
						r.kill(id, container.Stopped)
					} else {
						r.with(func() { r.h.Warn(id, container.End{Reason: container.Stopped}) })
					}
					r.end(id)
					ending += r.get(id).Since.Sub(began)
				}
				b.ReportMetric(ending.Seconds()*1000/float64(b.N), "ms-to-gone")
			})
		}
	}
}

func TestAKeeperThatIsSlowToStartIsGivenLonger(t *testing.T) {
	n := newNode(t, 1)
	slow := n.File("slow-keeper")
	// The shell writes the script, since a file that this process has open for writing may be busy in a forked child.
	write := exec.Command("sh", "-c", `printf '#!/bin/sh\n/bin/sleep 2.5\nexec %s "$@"\n' "$1" >"$0" && chmod +x "$0"`, slow, n.Keeper)
	if err := write.Run(); err != nil {
		t.Fatal(err)
	}
	n.Keeper = slow
	if got := open(t, n).run("a", shell("echo ran")); got != "ran\n" {
		t.Errorf("the container said %q", got)
	}
}

func liftQuota(g cgroup.Group) error {
	f, err := g.OpenQuota()
	if err != nil {
		return err
	}
	defer f.Close()
	return f.LiftQuota()
}
