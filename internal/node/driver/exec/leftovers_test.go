//go:build linux

package exec

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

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

func TestLeftoversThatWaitForCPUHaveLonger(t *testing.T) {
	free, starved := leftoverLooker{task: new(task)}, leftoverLooker{task: new(task)}
	for range 10 {
		free.timeIsUp(false)
		starved.timeIsUp(true)
	}
	if free.leftFor != 10*leftoverLook || starved.leftFor != leftoverLook {
		t.Errorf("ten looks counted as %v, and as %v for one that was held up", free.leftFor, starved.leftFor)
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
