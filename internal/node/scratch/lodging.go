//go:build linux

package scratch

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
)

// Another program can take all of a disk and give it back between any two heartbeats. So unless the state folder has its disk to itself,
// scratch spaces are on a volume. That is made for the first container, and given back once there is none. Each container still has
// its folder in Dir, and in its own namespace its space is mounted on that.

const (
	// volumeLink, in the run folder, leads to the disk watchdog's file of the volume's namespace. The next agent finds it there.
	volumeLink = "volume"
	// keepIdleFor is how long an empty volume waits for the next container.
	keepIdleFor = time.Minute
	// leastVolume is the least room, above the reserve, that is worth a volume.
	leastVolume = 16 * grant.MiB
)

// Sizing says how much room a volume has for scratch space, above its reserve. With the zero value there is no volume.
type Sizing struct {
	Exactly grant.Bytes
	// AtMost serves if Exactly is zero. The volume then takes half of what the disk can spare.
	AtMost grant.Bytes
}

// Room returns the room of a volume on a disk that has so much free above its own reserve.
func (s Sizing) Room(spare, reserve grant.Bytes) (grant.Bytes, error) {
	room := cmp.Or(s.Exactly, max(leastVolume, min(s.AtMost, (spare-imageSize(reserve))/2)))
	if need := imageSize(room + reserve); need > spare {
		return 0, fmt.Errorf("batch's scratch disk needs %v, and the node's disk has only %v above its reserve", need, max(0, spare))
	}
	return room, nil
}

// lodging is a Disk's volume, as it comes and goes.
type lodging struct {
	wanted bool
	// slot has the volume's root, or else nothing, so that paths through it hold for as long as the Disk does.
	slot *os.File
	// found has the containers that were there at the start, and whether each has its scratch space on the volume. Those of 0.5.0 don't.
	found map[container.ID]bool

	changing sync.Mutex   // Held while a volume or a space is made, and while a volume is given back.
	mu       sync.RWMutex // Guards volume, which changes only under changing too, so either is enough to read it.
	volume   *volume

	present  atomic.Bool // There is a volume.
	usedAt   atomic.Pointer[time.Time]
	unwanted atomic.Bool
	dirty    atomic.Int64 // A grant.Bytes.
}

func (l *lodging) root() string { return fmt.Sprint("/proc/self/fd/", l.slot.Fd()) }

// with calls f if there is a volume, which stays meanwhile.
func (l *lodging) with(f func(*volume) error) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.volume == nil {
		return nil
	}
	return f(l.volume)
}

// lodge takes a new volume, or nil, and closes the last.
func (l *lodging) lodge(v *volume) error {
	root, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer root.Close()
	if v != nil {
		root = v.root
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := unix.Dup3(int(root.Fd()), int(l.slot.Fd()), unix.O_CLOEXEC); err != nil {
		return os.NewSyscallError("dup3", err)
	}
	if l.volume != nil {
		l.volume.close()
	}
	l.volume = v
	l.present.Store(v != nil)
	l.usedAt.Store(new(time.Now()))
	return nil
}

// volumeAt opens the one whose namespace a path leads to. It returns nil if whatever had that has gone.
func volumeAt(path, runDir string) (*volume, error) {
	if s, _ := statfs(path); s.Type != unix.NSFS_MAGIC {
		return nil, nil
	}
	mounts, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return openVolume(mounts, runDir)
}

// findVolume takes over what volumeAt finds.
func (d *Disk) findVolume(path string) (err error) {
	if d.lodging.slot, err = os.Open(os.DevNull); err != nil {
		return err
	}
	v, err := volumeAt(path, d.cfg.RunDir)
	return cmp.Or(err, d.lodging.lodge(v))
}

// VolumeInUse returns the room, with its reserve, of the volume that a node's disk watchdog holds. Any process may call it.
func VolumeInUse(runDir string) (room grant.Bytes, inUse bool) {
	v, _ := volumeAt(filepath.Join(runDir, volumeLink), runDir) // One that can't be opened is in no use.
	if v == nil {
		return 0, false
	}
	defer v.close()
	var s unix.Statfs_t
	err := unix.Fstatfs(int(v.root.Fd()), &s)
	return grant.Bytes(s.Blocks) * grant.Bytes(s.Bsize), err == nil
}

// openLodging decides where scratch space is.
func (d *Disk) openLodging() error {
	l := &d.lodging
	if err := d.findVolume(d.inRunDir(volumeLink)); l.slot == nil {
		return err // After any other error, the containers that were on it fail their checks.
	}
	l.wanted = d.cfg.Volume != Sizing{}
	ids, err := rundir.ListIDs(d.dir)
	l.found = map[container.ID]bool{}
	for _, id := range ids {
		l.found[id] = exists(filepath.Join(l.root(), string(id)))
	}
	return err
}

// OnVolume reports whether a container's scratch space is, or would be, on the volume.
func (d *Disk) OnVolume(id container.ID) bool {
	onVolume, found := d.lodging.found[id]
	return onVolume || !found && d.lodging.wanted
}

// makeSpace makes a container's folder, and its space if that is another.
func (d *Disk) makeSpace(id container.ID) error {
	if err := os.MkdirAll(d.Folder(id), 0o755); err != nil || !d.OnVolume(id) {
		return err
	}
	l := &d.lodging
	l.changing.Lock()
	defer l.changing.Unlock()
	if l.volume == nil {
		if err := d.addVolume(); err != nil {
			return fmt.Errorf("making batch's scratch disk, since the state folder has no file system to itself: %w", err)
		}
	}
	l.usedAt.Store(new(time.Now()))
	if err := l.volume.check(); err != nil {
		return err
	}
	return os.MkdirAll(d.Path(id), 0o755)
}

// Spare returns what the disk beneath the volume has free above its reserve.
func (d *Disk) Spare() (grant.Bytes, error) {
	s, err := statfs(d.dir)
	return grant.Bytes(s.Bavail)*grant.Bytes(s.Bsize) - d.cfg.Floor() - d.cfg.Reserve, err
}

func (d *Disk) addVolume() error {
	spare, err := d.Spare()
	if err != nil {
		return err
	}
	room, err := d.cfg.Volume.Room(spare, d.cfg.Reserve)
	if err != nil {
		return err
	}
	v, err := makeVolume(d.dir, d.cfg.RunDir, room+d.cfg.Reserve)
	if err != nil {
		return err
	}
	limitDirty(v.device, grant.Bytes(d.lodging.dirty.Load()))
	return d.changeVolume(v)
}

// changeVolume also replaces the disk watchdog, which holds the volume that there was when it began.
func (d *Disk) changeVolume(v *volume) error {
	d.starting.Lock()
	defer d.starting.Unlock()
	StopDiskWatchdog(d.cfg.RunDir)
	if err := d.lodging.lodge(v); err != nil || !d.cfg.HasContainers() {
		return err
	}
	return d.startWatchdogLocked()
}

// giveBack frees a volume that has no spaces, if it has had none for a while, or has failed, or its room is needed.
func (d *Disk) giveBack() error {
	l := &d.lodging
	l.changing.Lock()
	defer l.changing.Unlock()
	if l.volume == nil {
		return nil
	}
	folders, err := os.ReadDir(d.dir)
	if err != nil && !os.IsNotExist(err) {
		return err
	}
	for _, folder := range folders {
		if id := container.ID(folder.Name()); d.OnVolume(id) && exists(d.Path(id)) { // A folder alone marks an image that is still to be released.
			l.usedAt.Store(new(time.Now()))
			return nil
		}
	}
	if time.Since(*l.usedAt.Load()) < keepIdleFor && !l.unwanted.Load() && l.volume.check() == nil {
		return nil
	}
	defer RemoveIdleLoops()
	return d.changeVolume(nil)
}

// Show mounts a container's scratch space on its folder, as its first process sees that. It must come before the command is let go.
func (d *Disk) Show(id container.ID, pid int, birth string) error {
	if !d.OnVolume(id) {
		return nil
	}
	mounts, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", pid))
	if err != nil {
		return err
	}
	defer mounts.Close()
	if now, err := proc.BirthOf(pid); err != nil || now != birth { // The namespace may be that of a process with the same id.
		return errors.New("its first process died at once")
	}
	shown := ErrRolledBack
	_ = d.lodging.with(func(v *volume) error {
		shown = v.show(string(id), mounts, d.Folder(id))
		return nil
	})
	return shown
}

// Volume returns a path on the volume. Only this process can use it, and it leads nowhere while there is no volume.
func (d *Disk) Volume() string { return d.lodging.root() + "/." }

// Disks returns a path on each disk that has scratch space.
func (d *Disk) Disks() []string {
	if !d.lodging.wanted || slices.Contains(slices.Collect(maps.Values(d.lodging.found)), false) {
		return []string{d.Volume(), d.dir}
	}
	return []string{d.Volume()}
}

// NoteClosed says whether the node gives up its batch for want of room. Then an empty volume goes at once. It never waits.
func (d *Disk) NoteClosed(closed bool) { d.lodging.unwanted.Store(closed) }

// LimitDirty has the kernel hold the volume to so many dirty pages, from the next step on. Zero means no limit. It never waits.
func (d *Disk) LimitDirty(most grant.Bytes) { d.lodging.dirty.Store(int64(most)) }

func (l *lodging) renewLimit() {
	_ = l.with(func(v *volume) error {
		limitDirty(v.device, grant.Bytes(l.dirty.Load()))
		return nil
	})
}
