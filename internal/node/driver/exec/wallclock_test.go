//go:build linux

package exec

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
)

// taskWithClock returns a task, and a way to tell it that its clock has just been set.
func taskWithClock(t *testing.T) (_ *task, set func()) {
	k, pending := newTask(Layout{RunDir: t.TempDir()}, record{}), false
	k.clock = &wallClock{wasSet: func() (was bool) { was, pending = pending, false; return was }}
	return k, func() { pending = true; k.clock.read() }
}

func TestASetClockNeitherLosesASoundCheckpointNorPassesACutOne(t *testing.T) {
	for name, c := range map[string]struct {
		stamp               time.Duration // The folder's change time, from the kill.
		setBefore, setAfter bool
		doubted             bool
	}{
		"written before":                      {stamp: -time.Minute},
		"written after":                       {stamp: time.Second, doubted: true},
		"written, put back, killed":           {stamp: time.Minute, setBefore: true},
		"put back, killed, written":           {stamp: time.Second, setBefore: true, doubted: true},
		"killed, put back, written":           {stamp: -time.Minute, setAfter: true, doubted: true},
		"killed, written, put back":           {stamp: time.Minute, setAfter: true, doubted: true},
		"stamped by a server that runs ahead": {stamp: time.Minute, doubted: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			k, set := taskWithClock(t)
			group, folder := t.TempDir(), t.TempDir()
			k.Group = cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.Memory: group}}
			var s unix.Stat_t
			if os.WriteFile(filepath.Join(group, "memory.events"), []byte("oom 1\noom_kill 1\n"), 0o600) != nil || unix.Stat(folder, &s) != nil {
				t.Fatal("its files could not be made")
			}
			time.Sleep(time.Until(time.Unix(s.Ctim.Unix())) - c.stamp - time.Second)
			if c.setBefore {
				set()
			}
			time.Sleep(time.Second)
			whole, _ := k.clock.read()
			k.wholeAt.Store(&whole)
			if time.Sleep(2 * time.Second); c.setAfter {
				set()
			}
			if got := k.writtenBySurvivors(folder); got != c.doubted {
				t.Errorf("%s: got %v", name, got)
			}
		})
	}
}

// lookAtOutputs is a look that has found outputs with these change times.
func lookAtOutputs(k *task, changed ...time.Time) *leftoverLooker {
	look := &leftoverLooker{task: k}
	for i, at := range changed {
		look.addOutput(map[proc.Inode]string{}, unix.Statx_t{Ino: uint64(i), Ctime: unix.StatxTimestamp{Sec: at.Unix(), Nsec: 1}}, "out")
	}
	return look
}

func TestASetClockNeitherHidesADaemonsWritesNorKeepsAnIdleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, set := taskWithClock(t)
		now := time.Now()
		past, future := now.Add(-time.Hour), now.Add(time.Hour)
		if set(); !lookAtOutputs(k, past).fresh {
			t.Error("what was written just before the clock was put forward passes for old")
		}
		if maps.Equal(lookAtOutputs(k, future, past).written, lookAtOutputs(k, future, now).written) {
			t.Error("an output from before the clock was put back hides a write to another")
		}
		if time.Sleep(leftoverGrace + leftoverLook); lookAtOutputs(k, future, past).fresh {
			t.Error("outputs that have not changed for the whole grace pass for new")
		}
	})
}

func TestTheKernelCanSayThatItsClockWasNotSet(t *testing.T) {
	wasSet := watchClock()
	wasSet()
	for range 100 {
		if !wasSet() {
			return
		}
	}
	t.Error("it always counts as set")
}
