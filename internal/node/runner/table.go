//go:build linux

package runner

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// Table is a node's containers, as the agent and the keeper both need them. One goroutine at a time calls it.
type Table struct {
	at    Layout
	tasks []*task
	byID  map[container.ID]*task
	list  []host.Container // The same order as tasks, as of the last call of Containers.
	turns turns

	savingDenials  offload.Call[any]
	denialsSavedAt mono.Time

	expiry mono.Time // When the node's lease runs out. Zero if it has none.

	measuredAt          mono.Time
	measured            cgroup.Usage       // Batch as a whole, when its containers were last read.
	unheld, unheldHuge  grant.Bytes        // What no container held of it,
	sweeping            grant.Bytes        // and the sweepers' part of that.
	boundAt, inChargeAt mono.Time          // The last call of Bound, and the first since a gap.
	hurriedAt           mono.Time          // Zero while victims have idle priority.
	sweepers            *collapse.Sweepers // Nil in a keeper, which collapses nothing.
}

func newTable(at Layout) Table {
	return Table{at: at, byID: map[container.ID]*task{}}
}

func (b *Table) add(t *task) {
	i := len(b.tasks)
	for i > 0 && b.tasks[i-1].record.Started > t.record.Started {
		i--
	}
	b.tasks, b.byID[t.record.ID] = slices.Insert(b.tasks, i, t), t
}

func (b *Table) drop(t *task) {
	delete(b.byID, t.record.ID)
	b.tasks = slices.DeleteFunc(b.tasks, func(o *task) bool { return o == t })
}

// Containers is [host.Enforcer.Containers].
func (b *Table) Containers() []host.Container {
	b.list = b.list[:0]
	now := mono.Now()
	for _, t := range b.tasks {
		t.excuseIfExited(now)
		c := t.snapshot()
		c.Denied = t.denial.lastMinute(now)
		b.list = append(b.list, c)
	}
	return b.list
}

// Kill is [host.Enforcer.Kill].
func (b *Table) Kill(id container.ID, why container.End) {
	t := b.byID[id]
	if t == nil || !t.advance(host.Dying, mono.Now(), why) {
		return
	}
	t.overdue.Store(b.expiry != 0 && mono.Now() >= b.expiry)
	t.doom()
	b.relist(t)
}

// SetExpiry says when the node's lease runs out. From then on its containers may have been reported lost, so a kill waits for nothing.
func (b *Table) SetExpiry(at mono.Time) { b.expiry = at }

// relist shows a change in the slice that the caller of Containers still holds.
func (b *Table) relist(t *task) {
	if i := slices.IndexFunc(b.list, func(c host.Container) bool { return c.ID == t.record.ID }); i >= 0 {
		b.list[i] = t.snapshot()
	}
}

// Claim returns the most memory that the present containers may yet hold, and whether any is on its way back.
func (b *Table) Claim() (claim grant.Bytes, dying bool) {
	for _, t := range b.tasks {
		if c := t.snapshot(); c.Phase < host.Dying {
			claim += c.Request.Memory
		} else {
			claim, dying = claim+c.Memory, dying || c.Phase == host.Dying
		}
	}
	return claim, dying
}

// adopt returns the task that a folder describes, and its waiter if that still runs. It may block, and changes nothing in the Table.
func (b *Table) adopt(id container.ID) (*task, *proc.Process, error) {
	r, err := readRecord(b.at.folder(id).path(recordFile))
	if err != nil {
		return nil, nil, err
	}
	waiter, err := proc.Find(r.PID, r.Birth)
	if err != nil {
		return nil, nil, err
	}
	t := newTask(b.at, r)
	if m, ok := t.folder.mark(killedFile); ok {
		t.advance(host.Dying, m.At, m.End)
		t.doom() // Its killer may have died between the mark and the signal.
	} else if m, ok := t.folder.mark(warnedFile); ok {
		t.advance(host.Warned, m.At, m.End)
	}
	return t, waiter, nil
}

// Follower is the keeper's Table. It follows the containers that agents start, and changes nothing until it is asked
// to kill. It also holds each container's output open, in case the holder is killed while no agent runs.
type Follower struct {
	Table
	outputs map[container.ID]output.Held
	// listed is when the folder of containers had last changed, as of a listing that took in all of them.
	listed time.Time

	adopting  offload.Call[[]adoption]
	metering  offload.Call[any]
	unmetered []*task
}

// adoption is the outcome of [Table.adopt].
type adoption struct {
	task   *task
	waiter *proc.Process
	err    error
}

// Follow returns an empty Follower. Call Refresh.
func Follow(at Layout) *Follower {
	return &Follower{Table: newTable(at), outputs: map[container.ID]output.Held{}}
}

// Refresh takes in the containers that were started or forgotten since its last call.
func (f *Follower) Refresh() error {
	const granularity = 50 * time.Millisecond // Of a file's times, with room to spare.
	defer f.openMeters()
	began := time.Now()
	info, unknown := os.Stat(f.at.containers())
	if unknown == nil && info.ModTime().Equal(f.listed) {
		return nil
	}
	ids, err := listIDs(f.at.containers())
	if err != nil {
		return err
	}
	for _, t := range slices.Clone(f.tasks) {
		if _, listed := slices.BinarySearch(ids, t.record.ID); !listed {
			f.unfollow(t)
		}
	}
	err = f.follow(slices.DeleteFunc(slices.Clone(ids), func(id container.ID) bool { return f.byID[id] != nil }))
	if f.listed = (time.Time{}); unknown == nil && len(f.tasks) == len(ids) && !f.adopting.Outstanding() && began.Sub(info.ModTime()) > granularity {
		f.listed = info.ModTime()
	}
	return err
}

// openMeters comes apart from follow, so that a container can be killed while the cgroup file system is locked.
func (f *Follower) openMeters() {
	if f.metering.Outstanding() {
		f.metering.Try(0, nil)
	}
	if tasks := f.unmetered; len(tasks) > 0 && !f.metering.Outstanding() {
		f.unmetered = nil
		f.metering.Try(cgroup.OpenWithin, func() any {
			for _, t := range tasks {
				_ = t.openMeter() // The group of a container that has ended may be gone.
			}
			return nil
		})
	}
}

func (f *Follower) unfollow(t *task) {
	f.drop(t)
	f.outputs[t.record.ID].Close()
	delete(f.outputs, t.record.ID)
}

// Close lets go of the containers' output.
func (f *Follower) Close() {
	f.adopting.Abandon(func(late []adoption) {
		for _, a := range late {
			if a.waiter != nil {
				a.waiter.Close()
			}
		}
	})
	for len(f.tasks) > 0 {
		f.unfollow(f.tasks[0])
	}
}

// End works out the end of a container that is Gone, as an agent would.
func (f *Follower) End(id container.ID) container.End {
	t := f.byID[id]
	if m, ok := t.folder.mark(endFile); ok {
		return m.End
	}
	oom, _ := t.group.WatchOOM(nil) // Without one, there is no sign of the kernel's killer.
	return t.weigh(oom)
}

// Absent reports whether the machine has neither a record nor a process of a container.
func (f *Follower) Absent(id container.ID) bool {
	pids, err := f.at.group(id).Processes()
	return f.byID[id] == nil && !f.adopting.Outstanding() && len(pids) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist))
}

// Idle reports whether every container is Gone, and an agent has read all its output.
func (f *Follower) Idle() bool {
	return !f.adopting.Outstanding() && !slices.ContainsFunc(f.tasks, func(t *task) bool {
		return t.snapshot().Phase != host.Gone || f.outputs[t.record.ID].Unread()
	})
}

func (f *Follower) follow(ids []container.ID) error {
	if len(ids) == 0 && !f.adopting.Outstanding() {
		return nil
	}
	// A container's PID may have passed to a process whose birth can't be read, since it is throttled in an execve.
	adopted, _ := f.adopting.Try(cgroup.OpenWithin, func() (all []adoption) {
		for _, id := range ids {
			t, waiter, err := f.adopt(id)
			all = append(all, adoption{t, waiter, err})
		}
		return all
	})
	var errs []error
	for _, a := range adopted {
		if t := a.task; a.err == nil {
			f.add(t)
			f.outputs[t.record.ID], f.unmetered = t.folder.pipes().Hold(), append(f.unmetered, t)
			go func() {
				t.await(f.at, a.waiter)
				t.finish(t.snapshot().End) // Only an agent works out and reports the end.
			}()
		} else if !errors.Is(a.err, fs.ErrNotExist) { // Or it is still being started, or is being forgotten.
			errs = append(errs, a.err)
		}
	}
	return errors.Join(errs...)
}

// listIDs returns the names in a folder, in order.
func listIDs(dir string) ([]container.ID, error) {
	d, err := os.Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer d.Close()
	names, err := d.Readdirnames(-1)
	ids := make([]container.ID, 0, len(names))
	for _, name := range names {
		if checkID(container.ID(name)) == nil {
			ids = append(ids, container.ID(name))
		}
	}
	slices.Sort(ids)
	return ids, err
}
