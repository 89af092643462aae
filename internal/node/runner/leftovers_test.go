//go:build linux

package runner

import (
	"errors"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

func TestADaemonThatIsAwakeIsNotEnded(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	look := leftoverLooker{task: &task{folder: folder(t.TempDir())}, reads: new(proc.Budget)}
	if err := look.checkDaemon(unix.Gettid()); !errors.Is(err, errAwake) {
		t.Errorf("one that runs gave %v", err)
	}
}

func TestLeftoversThatWaitForCPUHaveLonger(t *testing.T) {
	var free, starved task
	starved.heldUp.Store(true)
	for range 10 {
		free.lookAtLeftovers(nil, true)
		starved.lookAtLeftovers(nil, true)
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

func TestALeftoverThatIsNoDaemonFailsItsTaskAfterAMinute(t *testing.T) {
	left := newTask(Layout{RunDir: t.TempDir()}, record{ID: "left"})
	var waited time.Duration
	for ; left.doomed.Err() == nil && waited < time.Hour; waited += leftoverLook {
		left.lookAtLeftovers(new(proc.Budget), true)
	}
	if end := left.snapshot().End; waited != time.Minute || end.Reason != container.OverDisk {
		t.Errorf("after %v it ended as %+v", waited, end)
	}
}
