//go:build linux

package exec

import (
	"os"
	"slices"
	"sync"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
)

// blameWithin is how long the count of a short disk may hold up an end.
const blameWithin = 5 * time.Second

func (l Layout) scratchConfig(stateDir string) scratch.Config {
	return scratch.Config{RunDir: l.RunDir, StateDir: stateDir, HasContainers: func() bool {
		ids, err := rundir.ListIDs(l.containers())
		return len(ids) > 0 || err != nil
	}}
}

// RunDiskWatchdog is [scratch.RunDiskWatchdog], with the program's further arguments.
func RunDiskWatchdog(runDir, stateDir string) {
	scratch.RunDiskWatchdog(Layout{RunDir: runDir}.scratchConfig(stateDir))
}

func (d *Driver) openDisk() (err error) {
	cfg := d.at.scratchConfig(d.cfg.StateDir)
	cfg.Launcher, cfg.Reserve, cfg.Volume, cfg.Floor = d.cfg.Launcher, d.cfg.DiskReserve, d.cfg.Volume, d.cfg.DiskFloor
	d.disk, err = scratch.Open(cfg)
	d.inputs = d.openInputs()
	d.scratch.Disk, d.scratch.Bound = d.disk, d.cfg.Scratch
	return err
}

// makeScratch notes in the task's record which folder its scratch space is, and which faults of the disk came before it.
func (d *Driver) makeScratch(t *task) error {
	made := new(scratch.Space)
	err := t.unlessKilled(func() (err error) {
		*made, err = d.disk.Make(t.ID)
		if t.Doomed().Err() != nil {
			_, _ = os.Remove(d.disk.Path(t.ID)), os.Remove(d.disk.Folder(t.ID)) // The task may have been cleared away first.
		}
		return err
	})
	if err == nil {
		t.record.DiskFault, t.record.Scratch = made.Fault, made.Inode
	}
	return sandbox.NodeFault(err)
}

func (t *task) space() scratch.Space {
	return scratch.Space{Inode: t.record.Scratch, Fault: t.record.DiskFault}
}

// checkScratch fails if a task's scratch space may not be as the task wrote it.
func (d *Driver) checkScratch(t *task) error { return d.disk.Check(t.ID, t.space(), t.exited()) }

func (d *Driver) scratchUser(t *task) scratch.User {
	return scratch.User{
		ID: t.ID, Space: t.space(), Exited: t.exited, Kill: t.Kill, Fail: t.failByNode,
		Unnamed: func() grant.Bytes { return unnamedSize(t, d.disk.Path(t.ID)) },
	}
}

// CheckScratch is [scratch.Guard.Check]. It also keeps long logs from holding the node closed: no container ends there, so
// nothing else would drop them.
func (d *Driver) CheckScratch(free scratch.Room) {
	if d.DiskShort() {
		d.logs.DropLong()
	}
	d.inputs.Trim()
	d.scratch.Check(free, d.scratchUsers())
}

func (d *Driver) scratchUsers() (users []scratch.User) {
	for t := range d.live.all() {
		users = append(users, d.scratchUser(t))
	}
	return users
}

// EvictForDisk is [scratch.Guard.Evict].
func (d *Driver) EvictForDisk(now scratch.Reading) (underWay bool) {
	return d.scratch.Evict(now, func() []scratch.User {
		return slices.DeleteFunc(d.scratchUsers(), func(u scratch.User) bool { return now.OfVolume && !d.disk.OnVolume(u.ID) })
	})
}

// Disk returns the watch on scratch space. Any goroutine may call it.
func (d *Driver) Disk() *scratch.Disk { return d.disk }

// HaltingForDisk is [scratch.Guard.Halting].
func (d *Driver) HaltingForDisk() bool { return d.scratch.Halting() }

// MayWrite reports whether there is a container that could fill the disk. Any goroutine may call it.
func (d *Driver) MayWrite() bool { return d.logs.AnyOpen() }

// DiskHeartbeat is [scratch.Disk.Step].
func (d *Driver) DiskHeartbeat() { d.disk.Step(d.MayWrite()) }

// DiskHung says why no container can finish, or is empty. Any goroutine may call it.
func (d *Driver) DiskHung() string { return d.disk.Stalled(scratch.HungAfter) }

// NoteRoom takes how much the disk has free above its reserve, which is negative once it is short. Any goroutine may call it.
func (d *Driver) NoteRoom(room grant.Bytes) { d.room.Store(&room) }

// DiskShort reports whether the disk is under its reserve. Any goroutine may call it.
func (d *Driver) DiskShort() bool {
	room := d.room.Load()
	return room != nil && *room < 0
}

// NoteShortage starts [scratch.Guard.Filler]. Call it before batch is killed for a short disk. It does not wait for the count,
// and any goroutine may call it.
func (d *Driver) NoteShortage(ofFiles bool, margin scratch.Room) {
	tasks := d.live.all()
	var users []scratch.User
	for t := range tasks {
		users = append(users, d.scratchUser(t))
	}
	filler := sync.OnceValue(func() container.ID { return d.scratch.Filler(users, ofFiles, margin) })
	for t := range tasks {
		t.filled.Store(new(func() bool { return filler() == t.ID }))
	}
	go filler()
}

// filledDisk reports whether NoteShortage found this task. It must come before the scratch space is removed.
func (t *task) filledDisk() bool {
	filled := t.filled.Load()
	if filled == nil {
		return false
	}
	yes, inTime := new(offload.Call[bool]).Try(blameWithin, *filled)
	return inTime && yes
}

// streamLimit bounds each stream of a container that starts now. One that writes without end must fail by its own name,
// before both its streams have brought the disk to its reserve.
func (d *Driver) streamLimit() grant.Bytes {
	if room := d.room.Load(); room != nil {
		return max(1, min(d.cfg.Scratch, *room/3))
	}
	return d.cfg.Scratch
}
