//go:build linux

package exec

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

func TestADaemonThatIsAwakeIsNotEnded(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	look := leftoverLooker{task: newTask(Layout{RunDir: t.TempDir()}, record{}), reads: new(proc.Budget)}
	if !look.mayAddOutput(unix.Gettid()) {
		t.Error("one that runs counts as idle")
	}
}

func TestLooksAtLeftoversAndCensusesShareOneAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads proc.Budget
		var looks sync.WaitGroup
		looks.Go(func() {
			look := leftoverLooker{reads: &reads}
			for range 5 * proc.ReadsPerCore {
				look.pay()
			}
		})
		var counted int
		reads.Refill(mono.Time(time.Hour), 0)
		for age := host.Step; age <= 10*time.Second; age += host.Step {
			time.Sleep(host.Step - time.Nanosecond)
			reads.Refill(mono.Time(time.Hour+age), 1)
			left := reads.Left()
			reads.Spend(left)
			counted += left
		}
		if looks.Wait(); counted < 5*proc.ReadsPerCore-readsAtOnce || counted > 5*proc.ReadsPerCore+readsAtOnce {
			t.Errorf("of ten seconds' reads, half of which a look took, censuses had %d", counted)
		}
	})
}

func TestALeftoverThatIsNoDaemonHasAMinute(t *testing.T) {
	left := newTask(Layout{RunDir: t.TempDir()}, record{ID: "left"})
	waited := leftoverLook
	for ; waited < time.Hour; waited += leftoverLook {
		if look := (leftoverLooker{task: left, reads: new(proc.Budget)}); look.timeIsUp(false) {
			break
		}
	}
	if waited != time.Minute {
		t.Errorf("it had %v", waited)
	}
}

// finderOf finds one task, once.
type finderOf struct{ *task }

func (f finderOf) Find() ([]*control.Container, []container.ID, error) {
	return []*control.Container{f.Container}, nil, nil
}

// starvedTask returns one that control has seen use CPU while that was scarce. Its cgroup is a folder of plain files.
func starvedTask(t *testing.T) *task {
	dir := t.TempDir()
	write := func(name, text string) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"cpu.stat", "cpu.max", "memory.current", "memory.stat"} {
		write(name, "")
	}
	starved := newTask(Layout{RunDir: dir}, record{ID: "starved", Request: grant.Resources{CPU: grant.Core}})
	starved.Group = cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.CPU: dir, cgroup.CPUAcct: dir, cgroup.Memory: dir}}
	self, err := proc.Open(os.Getpid()) // It stands for a waiter that runs on.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(self.Close)
	starved.waiter = self
	table := control.Follow(control.Groups{}, finderOf{starved})
	if err := table.Refresh(); err != nil {
		t.Fatal(err)
	}
	for ran := time.Second; !starved.HeldUp(); ran += time.Second { // Its meter is opened in the background.
		if ran > 12*time.Hour {
			t.Fatal("it never counts as held up")
		}
		write("cpu.stat", fmt.Sprintln("usage_usec", ran.Microseconds()))
		table.TakeTurns(mono.Time(ran), control.Supply{Scarce: true})
		time.Sleep(time.Millisecond)
	}
	return starved
}

func TestLeftoversThatWaitForCPUHaveLonger(t *testing.T) {
	free, starved := newTask(Layout{RunDir: t.TempDir()}, record{ID: "free"}), starvedTask(t)
	for range 10 {
		free.lookAtLeftovers(nil)
		starved.lookAtLeftovers(nil)
	}
	if free.leftFor != 10*leftoverLook || starved.leftFor != leftoverLook {
		t.Errorf("ten looks counted as %v, and as %v for one that was held up", free.leftFor, starved.leftFor)
	}
}
