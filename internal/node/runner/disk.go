//go:build linux

package runner

import (
	"os"
	"sync"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/scratch"
)

// blameWithin is how long the count of a short disk may hold up an end.
const blameWithin = 5 * time.Second

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (l Layout) scratchConfig(stateDir string) scratch.Config {
	return scratch.Config{RunDir: l.RunDir, StateDir: stateDir, HasContainers: func() bool {
		ids, err := listIDs(l.containers())
		return len(ids) > 0 || err != nil
	}}
}

func (r *Runner) openDisk() (err error) {
	cfg := r.at.scratchConfig(r.cfg.StateDir)
	cfg.Launcher, cfg.Reserve = r.cfg.Launcher, r.cfg.DiskReserve
	r.disk, err = scratch.Open(cfg)
	r.scratch.Disk, r.scratch.Bound = r.disk, r.cfg.Scratch
	return err
}

// makeScratch notes in the task's record which folder its scratch space is, and which faults of the disk came before it.
func (r *Runner) makeScratch(t *task) error {
	made := new(scratch.Space)
	err := t.unlessKilled(func() (err error) {
		*made, err = r.disk.Make(t.record.ID)
		if t.doomed.Err() != nil {
			_ = os.Remove(r.disk.Path(t.record.ID)) // The task may have been cleared away first.
		}
		return err
	})
	if err == nil {
		t.record.DiskFault, t.record.Scratch = made.Fault, made.Inode
	}
	return NodeFault(err)
}

func (t *task) space() scratch.Space {
	return scratch.Space{Inode: t.record.Scratch, Fault: t.record.DiskFault}
}

func (t *task) exited() bool { return t.folder.evidence().end().Reason == container.Exited }

func (t *task) settled() bool {
	_, ok := t.folder.mark(endFile)
	return ok
}

// checkScratch fails if a task's scratch space may not be as the task wrote it.
func (r *Runner) checkScratch(t *task) error { return r.disk.Check(t.record.ID, t.space(), t.exited()) }

func (r *Runner) scratchUser(t *task) scratch.User {
	return scratch.User{
		ID: t.record.ID, Space: t.space(), Exited: t.exited, Kill: t.kill,
		Unnamed: func() grant.Bytes { return unnamedSize(t, r.disk.Path(t.record.ID)) },
	}
}

// CheckScratch is [scratch.Guard.Check]. It also keeps long logs from holding the node closed: no container ends there, so
// nothing else would drop them.
func (r *Runner) CheckScratch(free scratch.Room) {
	if room := r.room.Load(); room != nil && *room < 0 {
		r.logs.DropLong()
	}
	var users []scratch.User
	for t := range r.live.all() {
		users = append(users, r.scratchUser(t))
	}
	r.scratch.Check(free, users)
}

// StampDisk is [scratch.Disk.Step].
func (r *Runner) StampDisk() { r.disk.Step(r.logs.AnyOpen()) }

// DiskHung says why no container can finish, or is empty. Any goroutine may call it.
func (r *Runner) DiskHung() string { return r.disk.Stalled(scratch.HungAfter) }

// blamePause gives a gap between stamps its cause, if the node stood still for so long that its lease ran out.
func (r *Runner) blamePause(t *task, end container.End) container.End {
	if end.Reason == container.NodeFault && end.Detail == scratch.ErrUnstamped.Error() && r.cfg.Lapsed(t.record.Started) {
		end.Reason, end.Detail = container.LeaseExpired, "the node stood still until its grant had run out"
	}
	return end
}

// NoteRoom takes how much the disk has free above its reserve, which is negative once it is short. Any goroutine may call it.
func (r *Runner) NoteRoom(room grant.Bytes) { r.room.Store(&room) }

// NoteShortage starts [scratch.Guard.Filler]. Call it before batch is killed for a short disk. It does not wait for the count,
// and any goroutine may call it.
func (r *Runner) NoteShortage(ofFiles bool, margin scratch.Room) {
	tasks := r.live.all()
	var users []scratch.User
	for t := range tasks {
		users = append(users, r.scratchUser(t))
	}
	filler := sync.OnceValue(func() container.ID { return r.scratch.Filler(users, ofFiles, margin) })
	for t := range tasks {
		t.filled.Store(new(func() bool { return filler() == t.record.ID }))
	}
	go filler()
}

// blameFill marks the end of the container that NoteShortage found. It must come before the scratch space is removed.
func (t *task) blameFill(end container.End) container.End {
	filled := t.filled.Load()
	if filled == nil || end.Reason != container.NodeFault || end.Cause != 0 {
		return end
	}
	if yes, inTime := new(offload.Call[bool]).Try(blameWithin, *filled); inTime && yes {
		end.Cause = container.CauseFilledDisk
		end.Detail = container.Clip("of all containers it held the most of a disk that ran short: " + end.Detail)
	}
	return end
}

// streamLimit bounds each stream of a container that starts now. One that writes without end must fail by its own name,
// before both its streams have brought the disk to its reserve.
func (r *Runner) streamLimit() grant.Bytes {
	if room := r.room.Load(); room != nil {
		return max(1, min(r.cfg.Scratch, *room/3))
	}
	return r.cfg.Scratch
}
