//go:build linux

package linux_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func (r *rig) bound(limits ...host.ContainerLimits) { r.with(func() { r.limits.Containers = limits }) }

func (r *rig) await(id container.ID, what string, ok func(host.Container) bool) (c host.Container) {
	r.t.Helper()
	defer func() {
		if !ok(c) {
			r.with(func() { r.t.Logf("it is %+v; %s", c, r.h.WhySmall(id)) })
		}
	}()
	linuxtest.Eventually(r.t, string(id)+" "+what, func() bool { c = r.get(id); return ok(c) })
	return c
}

func collapsed(c host.Container) bool { return c.Collapsed }
func paused(c host.Container) bool    { return c.Paused }

func collapsing(t *testing.T) *rig {
	n := newNode(t, 2)
	if !collapse.Supported() {
		t.Skip(collapse.Unsupported)
	}
	return open(t, n)
}

func TestMarkedContainersTurnHugeOnBatchsCPU(t *testing.T) {
	r := collapsing(t)
	r.load("a", 300*grant.MiB, "hold=100Mi", "say=ready", "await="+r.File("grow"), "hold=100Mi", "say=grown")
	r.load("b", 300*grant.MiB, "hold=100Mi")
	r.load("unmarked", 300*grant.MiB, "hold=100Mi")
	before, unmarked := r.read(), r.get("unmarked").Huge
	r.bound(host.ContainerLimits{ID: "a", Collapse: true}, host.ContainerLimits{ID: "b", Collapse: true})
	for _, id := range []container.ID{"a", "b"} {
		r.await(id, "is huge", func(c host.Container) bool { return c.Collapsed && c.Huge >= 90*grant.MiB })
	}
	after := r.read()
	if got := r.get("unmarked").Huge; got > unmarked+16*grant.MiB || unmarked < 16*grant.MiB && after.BatchCPU-before.BatchCPU < 10*time.Millisecond {
		t.Errorf("an unmarked container has %v huge, and batch used %v", got, after.BatchCPU-before.BatchCPU)
	}
	r.bound()
	r.Signal("grow")
	r.hear("a", "grown")
	r.await("a", "has more to collapse", func(c host.Container) bool { return !c.Collapsed || c.Huge >= 190*grant.MiB })
}

func TestCollapsingNeverGrowsAContainerAndSaysWhatItLeft(t *testing.T) {
	for why, steps := range map[string][]string{
		"holes": {"sparse=1Gi"},
		"fork":  {"hold=150Mi", "fork"},
	} {
		t.Run(why, func(t *testing.T) {
			r := collapsing(t)
			if strings.Contains(readFile("/sys/kernel/mm/transparent_hugepage/enabled"), "[always]") {
				t.Skip("this machine makes every page huge by itself")
			}
			r.load("a", 256*grant.MiB, steps...)
			r.read()
			before := r.get("a").Memory
			r.bound(host.ContainerLimits{ID: "a", Collapse: true})
			c := r.await("a", "is done with", collapsed)
			r.with(func() {
				if said := r.h.WhySmall("a"); c.Memory > before+8*grant.MiB || c.Phase != host.Live || !strings.Contains(said, why) {
					t.Errorf("from %v it went to %+v, because %q", before, c, said)
				}
			})
		})
	}
}

func TestTheHolesThatACollapseFillsDoNotComeOutOfTheRequest(t *testing.T) {
	r := collapsing(t)
	if readFile("/sys/kernel/mm/transparent_hugepage/enabled") == "[always] madvise never" {
		t.Skip("this machine makes every page huge by itself")
	}
	// It touches 460 MiB and then 330. With its holes, that is over its request.
	r.load("a", 808*grant.MiB, "holed=480Mi", "say=ready", "await="+r.File("grow"), "grow=330Mi", "exit=0")
	r.bound(host.ContainerLimits{ID: "a", Collapse: true})
	r.await("a", "is huge", func(c host.Container) bool { return c.Collapsed && c.Huge > 440*grant.MiB })
	r.Signal("grow")
	r.expectEnd("a", container.Exited, 0)
}

func TestASweeperLeavesItsContainerMostOfItsShare(t *testing.T) {
	n := newNode(t, 1)
	if !collapse.Supported() || readFile("/sys/kernel/mm/transparent_hugepage/enabled") == "[always] madvise never" {
		t.Skip("nothing would be collapsed")
	}
	r := open(t, n)
	s := spec(900*grant.MiB, linuxtest.Load("hold=800Mi", "spin", "say=ready")...)
	s.Request.CPU = 100
	r.start("a", s)
	r.hear("a", "ready")
	meter, err := n.Batch().Leaf("c-a").Meter()
	if err != nil {
		t.Fatal(err)
	}
	defer meter.Close()
	before := r.read()
	from, _ := meter.CPU()
	r.bound(host.ContainerLimits{ID: "a", Collapse: true})
	r.await("a", "is half huge", func(c host.Container) bool { return c.Huge > 400*grant.MiB })
	to, _ := meter.CPU()
	if all := r.read().BatchCPU - before.BatchCPU; to-from < all/3 {
		t.Errorf("it got %v of batch's %v", to-from, all)
	}
}

func TestAKillDoesNotWaitForAStarvedSweeper(t *testing.T) {
	r := collapsing(t)
	r.load("victim", 900*grant.MiB, "hold=800Mi")
	r.with(func() { r.limits.CPU = 100 })
	r.bound(host.ContainerLimits{ID: "victim", Collapse: true})
	r.await("victim", "is being collapsed", func(c host.Container) bool { return c.Huge > 8*grant.MiB })
	r.with(func() { r.limits.CPU = 0 })
	r.Service("web", "spin", "spin", "spin", "say").Heard()
	killPromptly(r, "victim")
	if s := r.read(); s.BatchMemory+s.OtherMemory > 96*grant.MiB {
		t.Errorf("the victim is gone, but batch holds %v and others %v", s.BatchMemory, s.OtherMemory)
	}
}

func pausing(t *testing.T, steps ...string) *rig {
	r := open(t, newNode(t, 1))
	r.with(func() { r.limits.High, r.limits.CPU = 100*grant.MiB, 200 })
	r.start("a", spec(900*grant.MiB, linuxtest.Load(slices.Concat(steps, []string{"grow=800Mi", "say=grown"})...)...))
	r.await("a", "is paused", paused)
	return r
}

// leakReading is a paused container's memory.
type leakReading struct {
	memory grant.Bytes
	at     time.Time
}

// outgrew allows 20 MiB for any time up to a second.
func (l leakReading) outgrew(earlier leakReading) bool {
	const leak = 12 * grant.MiB // A second: 4 ms of CPU, at 3 GiB/s.
	return l.memory > earlier.memory+8*grant.MiB+grant.Bytes(max(1, l.at.Sub(earlier.at).Seconds())*float64(leak))
}

func TestAContainerWaitsAtHighUntilItRises(t *testing.T) {
	r := pausing(t)
	time.Sleep(time.Second) // For the pause to take hold, also on a busy machine.
	huge := func(c host.Container) bool { return !collapse.Supported() || c.Collapsed && c.Huge > 64*grant.MiB }
	var steps []leakReading
	r.with(func() { // No step goes unseen.
		r.limits.Containers = []host.ContainerLimits{{ID: "a", High: 100 * grant.MiB, Collapse: collapse.Supported()}}
		var hugeAt time.Time
		for began := time.Now(); hugeAt.IsZero() || time.Since(hugeAt) < time.Second/2 || time.Since(began) < 5*time.Second; time.Sleep(host.Step / 10) {
			r.stepLocked()
			c := r.h.Containers()[0]
			if steps = append(steps, leakReading{c.Memory, time.Now()}); hugeAt.IsZero() && huge(c) {
				hugeAt = time.Now()
			}
			if !c.Paused || hugeAt.IsZero() && time.Since(began) > linuxtest.Patience {
				t.Fatalf("it should stay paused, and turn huge meanwhile, but is %+v", c)
			}
		}
	})
	first, last := steps[0], steps[len(steps)-1]
	if last.outgrew(first) || first.memory > 600*grant.MiB {
		t.Errorf("it was paused at %v, and has %v after %v", first.memory, last.memory, last.at.Sub(first.at))
	}
	second, excused := first, false
	for i, s := range steps[1:] {
		if s.outgrew(steps[i]) {
			t.Errorf("it jumped from %v to %v", steps[i].memory, s.memory)
		}
		if s.at.Sub(second.at) < time.Second {
			continue
		}
		if s.outgrew(second) && excused {
			t.Errorf("in yet another second it grew from %v to %v", second.memory, s.memory)
		}
		second, excused = s, excused || s.outgrew(second) // Its quota is changed once, and the kernel then forgives what it had overdrawn.
	}
	r.with(func() { r.limits.CPU = grant.Core })
	r.bound(host.ContainerLimits{ID: "a"})
	r.hear("a", "grown")
}

func TestAPausedContainerGrowsNoFurther(t *testing.T) {
	r := pausing(t)
	time.Sleep(time.Second)
	at := r.get("a").Memory
	var broken error
	for began := time.Now(); broken == nil && time.Since(began) < linuxtest.Patience; time.Sleep(host.Step) {
		if c := r.get("a"); c.Memory > at+grant.MiB {
			broken = fmt.Errorf("it grew from %v to %v", at, c.Memory)
		}
	}
	knownbug.Shows(t, "pause-leaks", "^it grew", broken)
}

func TestAContainerThatHasStoppedGrowingRunsOnAtItsHigh(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.load("a", 256*grant.MiB, "hold=100Mi", "say=ready", "await="+r.File("go"), "say=ran")
	r.read()
	r.bound(host.ContainerLimits{ID: "a", High: 64 * grant.MiB})
	r.read()
	time.Sleep(host.Step)
	r.Signal("go")
	r.hear("a", "ran")
}

func TestAPausedContainerDiesWhenKilled(t *testing.T) {
	r := pausing(t)
	time.Sleep(host.Step)
	r.kill("a", container.ReclaimedMemory)
	r.expectEnd("a", container.ReclaimedMemory, 137)
}

func TestAPausedContainerGetsItsNotice(t *testing.T) {
	r := pausing(t, "polite")
	time.Sleep(host.Step)
	r.with(func() { r.h.Warn("a", container.End{Reason: container.Drained}) })
	r.expectEnd("a", container.Drained, 0)
}

func TestAPauseThatWasLeftOnIsEndedByTheNextInCharge(t *testing.T) {
	r := pausing(t)
	r.with(func() { r.limits.High, r.limits.CPU = 0, 0 })
	r.await("a", "runs", func(c host.Container) bool { return !c.Paused })
	r.with(func() { // The agent is silent meanwhile.
		time.Sleep(3 * host.Step)
		if err := r.Batch().Leaf("c-a").SetQuota(cgroup.Quota{Time: 1_000, Period: 1_000_000}); err != nil {
			t.Fatal(err)
		}
		r.limits.CPU = grant.Core
	})
	r.hear("a", "grown")
}
