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
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Table is a node's containers, as the agent and the keeper both need them. One goroutine at a time calls it.
type Table struct {
	at    Layout
	tasks []*task
	byID  map[container.ID]*task
	list  []host.Container // The same order as tasks, as of the last call of Containers.
	turns turns

	measuredAt          mono.Time
	measured            cgroup.Usage // Batch as a whole, when its containers were last read.
	stray, strayHuge    grant.Bytes  // What no container held of it.
	boundAt, inChargeAt mono.Time    // The last call of Bound, and the first since a gap.
	hurriedAt           mono.Time    // Zero while victims have idle priority.
	sweepers            *sweepers    // Nil in a keeper, which collapses nothing.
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
	t.doom()
	b.relist(t)
}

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

// adopt returns the task that a folder describes, and its waiter if that still runs.
func (b *Table) adopt(id container.ID) (*task, *Process, error) {
	r, err := readRecord(b.at.folder(id).path(recordFile))
	if err != nil {
		return nil, nil, err
	}
	waiter, err := findProcess(r.PID, r.Birth)
	if err != nil {
		return nil, nil, err
	}
	t := newTask(b.at, r)
	_ = t.openMeter() // The group of a container that has ended may be gone.
	if m, ok := t.folder.mark(killedFile); ok {
		t.advance(host.Dying, m.At, m.End)
		t.doom() // Its killer may have died between the mark and the signal.
	} else if m, ok := t.folder.mark(warnedFile); ok {
		t.advance(host.Warned, m.At, m.End)
	}
	return t, waiter, nil
}

// Follower is the keeper's Table. It follows the containers that agents start, and changes nothing until it is asked
// to kill. It also holds each container's output open, so that what is written while no agent runs is not lost.
type Follower struct {
	Table
	outputs map[container.ID]heldOutput
	// listed is when the folder of containers had last changed, as of a listing that took in all of them.
	listed time.Time
}

// Follow returns an empty Follower. Call Refresh.
func Follow(at Layout) *Follower {
	return &Follower{Table: newTable(at), outputs: map[container.ID]heldOutput{}}
}

// Refresh takes in the containers that were started or forgotten since its last call.
func (f *Follower) Refresh() error {
	const granularity = 50 * time.Millisecond // Of a file's times, with room to spare.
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
	var errs []error
	for _, id := range ids {
		if f.byID[id] == nil {
			errs = append(errs, f.follow(id))
		}
	}
	if f.listed = (time.Time{}); unknown == nil && len(f.tasks) == len(ids) && began.Sub(info.ModTime()) > granularity {
		f.listed = info.ModTime()
	}
	return errors.Join(errs...)
}

func (f *Follower) unfollow(t *task) {
	f.drop(t)
	f.outputs[t.record.ID].close()
	delete(f.outputs, t.record.ID)
}

// Close lets go of the containers' output.
func (f *Follower) Close() {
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
	return f.byID[id] == nil && len(pids) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist))
}

// Idle reports whether every container is Gone, and an agent has read all its output.
func (f *Follower) Idle() bool {
	return !slices.ContainsFunc(f.tasks, func(t *task) bool {
		return t.snapshot().Phase != host.Gone || f.outputs[t.record.ID].unread()
	})
}

func (f *Follower) follow(id container.ID) error {
	t, waiter, err := f.adopt(id)
	if errors.Is(err, fs.ErrNotExist) { // It is still being started, or is being forgotten.
		return nil
	} else if err != nil {
		return err
	}
	f.add(t)
	f.outputs[id] = holdOutput(t.folder)
	go func() {
		t.await(f.at, waiter)
		t.finish(t.snapshot().End) // Only an agent works out and reports the end.
	}()
	return nil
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
