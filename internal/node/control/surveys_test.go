//go:build linux

package control

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// forker is a container on cgroup v1 whose processes, and kernel's memory, are the test's to set.
type forker struct {
	*Container
	t     *testing.T
	table *Table
}

func newForker(t *testing.T) forker {
	dir := t.TempDir()
	c := &Container{begun: true}
	c.Group = cgroup.Group{Dirs: map[cgroup.Controller]string{cgroup.Memory: dir, cgroup.CPU: dir}}
	return forker{c, t, &Table{containers: []*Container{c}}}
}

// step reports whether the container is held, on the reading that it begins with. Any survey that it starts has ended by its return.
func (f forker) step(at time.Duration, processes int, names grant.Bytes) (held bool) {
	const pid = "5000000\n" // Above any real one, so each holds nothing and is quick to read.
	if err := os.WriteFile(filepath.Join(f.Group.String(), "cgroup.procs"), []byte(strings.Repeat(pid, processes)), 0o600); err != nil {
		f.t.Fatal(err)
	}
	now := mono.Time(1).Add(at)
	f.usage.Kernel = grant.Bytes(processes)*processSize + names
	held = f.awaitsSurveyLocked(now)
	f.table.surveyAll(now)
	synctest.Wait()
	return held
}

func TestTheForksOfALargeTaskCountWithinASecond(t *testing.T) {
	const before, after = 3000, 3600
	synctest.Test(t, func(t *testing.T) {
		f := newForker(t)
		if f.step(0, before, 0); f.state.Overhead.Processes != before {
			t.Fatalf("the first survey found %d", f.state.Overhead.Processes)
		}
		if f.step(time.Second, after, 0); f.state.Overhead.Processes != after {
			t.Errorf("%d of %d processes count", f.state.Overhead.Processes, after)
		}
	})
}

func TestATaskThatForksAgainWhileSurveysRestWaitsForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newForker(t)
		f.step(0, 4000, 0)
		f.step(10*time.Second, 2000, 0)
		if f.step(10*time.Second+host.Step, 2400, 0) {
			t.Error("it is held for a few more processes")
		}
		if !f.step(10*time.Second+2*host.Step, 4000, 0) || f.state.Overhead.Processes != 2000 {
			t.Fatalf("it runs on, or the surveys took no rest: %+v", f.state.Overhead)
		}
		if f.step(12*time.Second, 4000, 0); f.state.Overhead.Processes != 4000 || f.step(12*time.Second+host.Step, 4000, 0) {
			t.Errorf("it is still held, with %+v", f.state.Overhead)
		}
	})
}

func TestATaskThatLooksUpFilesIsNotHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newForker(t)
		for i := range 40 {
			f.surveys.counting.restUntil = 0 // That goes by the machine's clock.
			if f.step(time.Duration(i)*host.Step, 20, grant.Bytes(i)*12*grant.MiB) || f.state.Overhead.Objects > 0 {
				t.Fatalf("at step %d it is held, or has %+v", i, f.state.Overhead)
			}
		}
	})
}

func TestATaskWaitsForItsCountButForOneStepInASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newForker(t)
		f.surveys.counting = pace{running: true, began: 1}
		ran := 0
		for i := range 30 {
			if !f.step(time.Duration(i)*host.Step, 1, 100*grant.MiB) {
				ran++
			}
		}
		if ran != 3 {
			t.Errorf("it ran for %d steps of 30", ran)
		}
	})
}

func TestAContainerHasNextToNoCPUUntilItsForksArePriced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, table := New(Handle{Group: groupHolding(t, 200*grant.MiB)}, nil), newTable(Groups{})
		stat := filepath.Join(c.Group.String(), "memory.stat")
		rows, err := os.ReadFile(stat)
		if err := cmp.Or(err, os.WriteFile(stat, append(rows, "pagetables 104857600\n"...), 0), c.openMeter()); err != nil {
			t.Fatal(err)
		}
		defer c.Finish(container.End{})
		c.Begin(0, 0)
		table.add(c)
		table.Reread()
		if table.Bound(1, &host.Limits{}, false); !table.HoldsAny() {
			t.Error("it runs on with 100Mi of page tables that no survey has seen")
		}
		table.surveyAll(1)
		synctest.Wait()
		if table.Bound(2, &host.Limits{}, false); table.HoldsAny() {
			t.Error("it is still held after the survey")
		}
	})
}
