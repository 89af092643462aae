//go:build linux

package exec

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
)

// taskWithClock returns a task, and a way to tell it that its clock has just been set.
func taskWithClock(t *testing.T) (_ *task, set func()) {
	k, pending := newTask(Layout{RunDir: t.TempDir()}, record{}), false
	k.clock = &wallClock{wasSet: func() (was bool) { was, pending = pending, false; return was }}
	return k, func() { pending = true; k.clock.read() }
}

// clockStory is what happens around a kill for memory.
type clockStory struct {
	stamp               time.Duration // The folder's change time, from the kill.
	setBefore, setAfter bool
}

// doubtsCheckpoint reports whether the folder would be left unsaved.
func (c clockStory) doubtsCheckpoint(t *testing.T) (doubted bool) {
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
		doubted = k.writtenBySurvivors(folder)
	})
	return doubted
}

func TestASetClockNeitherLosesASoundCheckpointNorPassesACutOne(t *testing.T) {
	for name, c := range map[string]struct {
		story   clockStory
		doubted bool
	}{
		"written before":                      {clockStory{stamp: -time.Minute}, false},
		"written after":                       {clockStory{stamp: time.Second}, true},
		"written, put back, killed":           {clockStory{stamp: time.Minute, setBefore: true}, false},
		"put back, killed, written":           {clockStory{stamp: time.Second, setBefore: true}, true},
		"killed, put back, written":           {clockStory{stamp: -time.Minute, setAfter: true}, true},
		"killed, written, put back":           {clockStory{stamp: time.Minute, setAfter: true}, true},
		"stamped by a server that runs ahead": {clockStory{stamp: time.Minute}, true},
	} {
		if got := c.story.doubtsCheckpoint(t); got != c.doubted {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// The agent sees the same in each as in a story above whose checkpoint may be cut, so a fix needs more than change times.
func TestASoundCheckpointIsSavedWheneverTheClockIsSet(t *testing.T) {
	for name, story := range map[string]clockStory{
		"written, killed, set":                   {stamp: -time.Minute, setAfter: true},
		"written, put back, agent began, killed": {stamp: time.Minute},
	} {
		var broken error
		if story.doubtsCheckpoint(t) {
			broken = errors.New(name + ": it is not saved")
		}
		knownbug.Shows(t, "set-clock-loses-a-checkpoint", "not saved", broken)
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
