//go:build linux

package exec

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/cgroup"
)

const oomEvery = 200 * time.Millisecond

// killAsOne does on cgroup v1 what memory.oom.group does on v2: it kills a container that has lost a process to the
// kernel's killer, since the rest may wait for that one for ever. It polls, because v1 signals nothing when the whole
// machine runs out, and reads the containers' own counts only when the machine's has moved. On both versions it keeps each task's wholeAt.
func (d *Driver) killAsOne(ctx context.Context) {
	// The machine's count moves just before a group's, so each change gets two looks.
	for older, old, last := int64(-1), int64(-1), new(time.Time); ; {
		began, _ := machineClock.read()
		now, err := cgroup.OOMKills()
		for t, oom := range d.live.all() {
			outcome := cgroup.NoOOM
			if err != nil || now != older || t.wholeAt.Load() != last {
				outcome = oom.Outcome()
			}
			if outcome == cgroup.NoOOM {
				t.wholeAt.Store(&began)
			} else if outcome != cgroup.Uncounted && !t.Group.V2 {
				t.Kill(oomEnd(t.Explain(outcome), t.Request.Memory))
			}
		}
		older, old, last = old, now, &began
		select {
		case <-ctx.Done():
			return
		case <-tick.Next(oomEvery):
		}
	}
}

// mayHaveLostAProcess is about the kernel's killer. The task's cgroup must still be there.
func (t *task) mayHaveLostAProcess() bool { return t.Group.CountOOM().Outcome() != cgroup.NoOOM }

// writtenBySurvivors reports whether a folder may have changed after the kernel killed one of the task's processes. The others take
// that for the end of their input, and go on until they are killed too. The task's cgroup must still be there.
func (t *task) writtenBySurvivors(dir string) bool {
	if !t.mayHaveLostAProcess() {
		return false
	}
	return nil != filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		var s unix.Stat_t
		if err := errors.Join(err, unix.Lstat(path, &s)); err != nil {
			return err
		}
		if whole := t.wholeAt.Load(); whole == nil || t.clock.mayBeSince(time.Unix(s.Ctim.Unix()), *whole) {
			return errors.New("it has changed")
		}
		return nil
	})
}
