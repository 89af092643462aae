//go:build linux

package exec

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/rundir"
)

// Finder is this driver's part in a keeper. It implements [control.Finder]. It also holds each container's output open, in case
// the holder is killed while no agent runs. One goroutine at a time calls it.
type Finder struct {
	at    Layout
	known map[container.ID]followed
	// listed is when the folder of containers had last changed, as of a listing that took in all of them.
	listed   time.Time
	adopting offload.Call[[]adoption]
}

type followed struct {
	*task
	output output.Held
}

// adoption is the outcome of adoptTask.
type adoption struct {
	task *task
	err  error
}

// NewFinder returns one that knows no container yet.
func NewFinder(at Layout) *Finder { return &Finder{at: at, known: map[container.ID]followed{}} }

// Find implements [control.Finder].
func (f *Finder) Find() (started []*control.Container, forgotten []container.ID, _ error) {
	const granularity = 50 * time.Millisecond // Of a file's times, with room to spare.
	began := time.Now()
	info, unknown := os.Stat(f.at.containers())
	if unknown == nil && info.ModTime().Equal(f.listed) {
		return nil, nil, nil
	}
	ids, err := rundir.ListIDs(f.at.containers())
	if err != nil {
		return nil, nil, err
	}
	for id, t := range f.known {
		if _, listed := slices.BinarySearch(ids, id); !listed {
			t.output.Close()
			delete(f.known, id)
			forgotten = append(forgotten, id)
		}
	}
	started, err = f.adopt(slices.DeleteFunc(slices.Clone(ids), func(id container.ID) bool { return f.known[id].task != nil }))
	f.listed = time.Time{}
	if unknown == nil && len(f.known) == len(ids) && !f.adopting.Outstanding() && began.Sub(info.ModTime()) > granularity {
		f.listed = info.ModTime()
	}
	return started, forgotten, err
}

func (f *Finder) adopt(ids []container.ID) (adopted []*control.Container, _ error) {
	if len(ids) == 0 && !f.adopting.Outstanding() {
		return nil, nil
	}
	// A container's PID may have passed to a process whose birth can't be read, since it is throttled in an execve.
	outcomes, _ := f.adopting.Try(cgroup.OpenWithin, func() (all []adoption) {
		for _, id := range ids {
			t, err := adoptTask(f.at, id)
			all = append(all, adoption{t, err})
		}
		return all
	})
	var errs []error
	for _, a := range outcomes {
		if a.err == nil {
			f.known[a.task.ID], adopted = followed{a.task, a.task.pipes().Hold()}, append(adopted, a.task.Container)
		} else if !errors.Is(a.err, fs.ErrNotExist) { // Or it is still being started, or is being forgotten.
			errs = append(errs, a.err)
		}
	}
	return adopted, errors.Join(errs...)
}

// End works out the end of a container that is Gone, as far as that can be done without an agent.
func (f *Finder) End(id container.ID) container.End {
	t := f.known[id]
	if m, ok := t.Folder.Mark(rundir.Ended); ok {
		return m.End
	}
	oom, _ := t.Group.WatchOOM(nil) // Without one, there is no sign of the kernel's killer.
	return t.evidence(oom).verdict()
}

// Absent reports whether the machine has neither a record nor a process of a container.
func (f *Finder) Absent(id container.ID) bool {
	pids, err := f.at.group(id).Processes()
	return f.known[id].task == nil && !f.adopting.Outstanding() && len(pids) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist))
}

// Idle reports whether every container is Gone, and an agent has read all its output.
func (f *Finder) Idle() bool {
	for _, t := range f.known {
		if t.State().Phase != host.Gone || t.output.Unread() {
			return false
		}
	}
	return !f.adopting.Outstanding()
}

// Close lets go of the containers' output.
func (f *Finder) Close() {
	f.adopting.Abandon(func(late []adoption) {
		for _, a := range late {
			if a.err == nil && a.task.waiter != nil {
				a.task.waiter.Close()
			}
		}
	})
	for _, t := range f.known {
		t.output.Close()
	}
	clear(f.known)
}
