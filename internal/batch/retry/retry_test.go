package retry

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestOnlyEarlyKillsForMemoryAndFilledDisksMakeWorkWait(t *testing.T) {
	const s = time.Second
	memory, filled := container.End{Reason: container.ReclaimedMemory}, container.End{Reason: container.NodeFault, Cause: container.CauseFilledDisk}
	for name, c := range map[string]struct {
		end                  container.End
		ran, due, wait, next time.Duration
	}{
		"the first early kill":     {memory, s, 0, 0, 10 * s},
		"the second":               {container.End{Reason: container.KernelOOM}, s, 10 * s, 10 * s, 80 * s},
		"one of many":              {memory, s, 5120 * s, 5120 * s, 6 * time.Hour},
		"a late kill":              {memory, time.Minute, 80 * s, 0, 0},
		"a kill that may be early": {memory, UnknownRun, 80 * s, 0, 80 * s},
		"a kill for CPU":           {container.End{Reason: container.ReclaimedCPU}, s, 80 * s, 0, 0},
		"a fault of the node":      {container.End{Reason: container.NodeFault}, s, 80 * s, 0, 80 * s},
		"the first filled disk":    {filled, time.Hour, 0, 10 * s, 80 * s},
	} {
		if wait, next := Backoff(c.end, c.ran, c.due); wait != c.wait || next != c.next {
			t.Errorf("after %s it waits %v, and next %v", name, wait, next)
		}
	}
}

func TestANeedOfSmallPagesHoldsOnceItIsProven(t *testing.T) {
	for said, want := range map[SmallPages]grant.Bytes{
		{900, 1, container.CauseSlowToFree}:    0,
		{900, 2, container.CauseSlowToFree}:    900,
		{900, 1, container.CauseStaysSmall}:    900,
		{900, 2, container.CauseMightFitAlone}: 0,
		{800, 2, container.CauseMightFitAlone}: 800,
	} {
		if got := said.Required(func() grant.Bytes { return 800 }); got != want {
			t.Errorf("%+v requires %d", said, got)
		}
	}
}
