//go:build linux

package linux_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/mono"
)

func spinner(request grant.MilliCPU) *container.Spec {
	s := shell("echo ready; while :; do :; done")
	s.Request.CPU = request
	return s
}

// policy returns the scheduling policy of a container's running thread.
func (r *rig) policy(id container.ID) uint32 {
	r.t.Helper()
	threads, _ := r.Batch().Leaf("c-" + string(id)).Threads()
	for _, thread := range threads {
		if status := readFile("/proc/" + strconv.Itoa(thread) + "/stat"); !strings.Contains(status, ") R ") {
			continue
		}
		if attr, err := unix.SchedGetAttr(thread, 0); err == nil {
			return attr.Policy
		}
	}
	r.t.Fatalf("none of the threads %v of %s runs", threads, id)
	return 0
}

func TestALoneThreadThatFallsBehindItsMinShareGetsACoreToKeep(t *testing.T) {
	n := linuxtest.NewNode(t, 3) // Not in parallel: a service that must share its two cores leaves the thread gaps enough.
	r := open(t, n, linux.Rule{Cgroup: "w*"})
	if r.read().Capacity.CPU < 3*grant.Core {
		t.Skip("this test needs three CPUs")
	}
	r.start("thin", spinner(grant.Core))
	r.hear("thin", "ready")
	threads, _ := r.Batch().Leaf("c-thin").Threads()
	for _, thread := range threads { // As a program may do itself.
		if err := unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
			t.Fatal(err)
		}
	}
	r.with(func() { r.limits.CPU = 0 })
	n.Service("web", "spin", "spin")
	r.until("it has lost too much of its minute", func() bool { return r.h.Containers()[0].Denied > 17*time.Second })
	r.with(func() { r.limits.CPU = 3 * grant.Core })
	linuxtest.Eventually(t, "batch has the lowest weight, under a quota that leaves the services room", func() bool {
		limits, _ := r.Batch().Limits()
		return readFile(cpuFile(r.Batch(), "cpu.idle")) != "1" && limits.CPU > grant.Core/3 && limits.CPU < 3*grant.Core/2
	})
	linuxtest.Eventually(t, "its policy keeps services from waking on its core", func() bool { return r.policy("thin") == unix.SCHED_NORMAL })
	r.kill("thin", container.Stopped)
	linuxtest.Eventually(t, "batch has idle priority and its whole limit again", func() bool {
		limits, _ := r.Batch().Limits()
		return readFile(cpuFile(r.Batch(), "cpu.idle")) != "0" && limits.CPU == 3*grant.Core
	})
}

func TestAContainerIsNotDeniedWhatItHasNoThreadsFor(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.start("wide", spinner(8*grant.Core))
	r.until("it has run", func() bool { return r.h.Containers()[0].CPU > 4*time.Second })
	c := r.get("wide")
	if waited := mono.Now().Sub(c.Started) - c.CPU; c.Denied > waited+time.Second {
		t.Errorf("its one thread waited %v at most, and it was denied %v", waited, c.Denied)
	}
}

func TestTheLaunchersThreadsAreNotTakenForTheCommands(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.with(func() { r.limits.CPU = 0 }) // So that the launcher is seen with several threads that wait.
	r.start("wide", spinner(8*grant.Core))
	time.Sleep(time.Second)
	r.with(func() { r.limits.CPU = grant.Core })
	r.hear("wide", "ready")
	meter, err := r.Batch().Leaf("c-wide").Meter() // The host's own reading may be a second old.
	if err != nil {
		t.Fatal(err)
	}
	defer meter.Close()
	used := func() time.Duration {
		cpu, err := meter.CPU()
		if err != nil {
			t.Fatal(err)
		}
		return cpu
	}
	began := mono.Now()
	r.step()
	deniedBefore, usedBefore := r.get("wide").Denied, used()
	linuxtest.Eventually(t, "it has run", func() bool { return used() > usedBefore+8*time.Second })
	ran, denied := used()-usedBefore, r.get("wide").Denied-deniedBefore
	// What it lost unseen, while it was launched, counts as it is seen to wait: a third on top.
	if waited := mono.Now().Sub(began) - ran; denied > waited*4/3+time.Second {
		t.Errorf("its one thread waited %v at most, and it was denied %v", waited, denied)
	}
}
