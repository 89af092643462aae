//go:build linux

// Package scratch gives each container a folder on the node's disk, bounds what it holds there, and vouches that the disk
// has kept what it wrote.
//
// A command writes to its scratch space unseen, so nothing tells that a write was refused, or undone by a snapshot that was
// put back. Instead the disk itself is watched. A heartbeat adds a byte to a file on it, compares that file's length with a twin
// in memory, and reads the free space. While there are containers, the agent and a process of its own, the disk watchdog, each make
// one at every step, and the agent does so at each start and exit. A fault that either finds is noted in the run folder, and no
// container that began before it succeeds. No other program can take the room between two heartbeats, since batch has a file system to itself.
package scratch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// Dir is the folder, in a node's state folder, that has each container's scratch space.
const Dir = "scratch"

// What a container's scratch space holds.
const (
	RootDir       = "root"       // Where its root is put together. Empty as the node sees it.
	BareDir       = "bare"       // A bare command's /tmp and /var/tmp, at those paths.
	TmpDir        = "tmp"        // Both of those, if an agent of 0.4.0 started it.
	UpperDir      = "upper"      // What it changes in its image. Or a link to BareDir, by which such an agent finds the outputs.
	WorkDir       = "work"       // The overlay's own.
	CheckpointDir = "checkpoint" // What its next attempt starts with.
	MessageFile   = "message"    // What it sees at [container.MessagePath].
	ExitedFile    = "exited"     // Made by its waiter at the exit, out of the command's sight. An earlier snapshot lacks it.
)

// HasImage takes a container's scratch space.
func HasImage(dir string) bool {
	info, err := os.Lstat(filepath.Join(dir, UpperDir))
	return err == nil && info.IsDir()
}

// KernelFolders are mounted afresh for each container, so nothing in them is in scratch space.
var KernelFolders = []string{"/dev", "/proc", "/sys"}

// Beneath reports whether a clean path is one of some folders, or is in one.
func Beneath(path string, dirs ...string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/") })
}

// Config says where a node's scratch space is, and how it is watched.
type Config struct {
	RunDir, StateDir string
	// HasContainers reports whether the run folder has any container, whichever process started it.
	HasContainers func() bool

	// The disk watchdog needs none of the rest.

	Launcher string      // A program that calls [RunDiskWatchdog] when its first argument is [DiskWatchdogArg].
	Reserve  grant.Bytes // The free space below which the node gives up batch. A volume has such a reserve too.
	Volume   Sizing
	Floor    func() grant.Bytes // What the service scheduler needs free, beneath the reserve. Only a volume needs it.
}

// Disk is one process's watch on the file system that holds scratch space. Any goroutine may use it, and may block.
type Disk struct {
	cfg    Config
	dir    string
	faults faultLog
	writes writeWatch

	lodging lodging

	beating sync.Mutex // Keeps this process from noting one fault twice, the second time against a container that began after it.

	starting sync.Mutex // Of a disk watchdog.
	watched  *os.File   // See watchedFIFO.

	lastProject atomic.Uint32

	step offload.Call[error] // Only Step touches it.
	late atomic.Int64        // How long that call has been under way.
}

func newDisk(cfg Config) *Disk {
	return &Disk{cfg: cfg, dir: filepath.Join(cfg.StateDir, Dir), faults: faultLog(cfg.RunDir)}
}

// Open joins the watch that earlier agents have kept. If that has had a gap, the containers that there are can't succeed.
func Open(cfg Config) (*Disk, error) {
	d := newDisk(cfg)
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return nil, err
	}
	if err := d.setMargin(cfg.Reserve); err != nil {
		return nil, err
	}
	if err := d.joinWatch(); err != nil {
		return nil, err
	}
	if err := d.openLodging(); err != nil {
		return nil, err
	}
	if exists(d.inRunDir(heartbeatFile)) { // What has happened to the disk must not count against the next container.
		_ = d.Vouch()
	}
	return d, nil
}

// Close ends the watch, and the disk watchdog's too. No container may be left.
func (d *Disk) Close() {
	StopDiskWatchdog(d.cfg.RunDir)
	_ = d.watched.Close() // Nothing was written.
	d.writes.close()
	d.lodging.changing.Lock()
	defer d.lodging.changing.Unlock()
	_ = d.lodging.lodge(nil) // Or it goes with this process.
	RemoveIdleLoops()
}

// Path returns a container's scratch space, as this process reaches it.
func (d *Disk) Path(id container.ID) string {
	if d.OnVolume(id) {
		return filepath.Join(d.lodging.root(), string(id))
	}
	return d.Folder(id)
}

// Folder returns where a container's own processes find its scratch space. To others it may be empty, but it outlives a boot.
func (d *Disk) Folder(id container.ID) string { return filepath.Join(d.dir, string(id)) }

func (d *Disk) inRunDir(name string) string { return filepath.Join(d.cfg.RunDir, name) }

// Space is how a container's scratch space began. Its holder keeps it in memory, and so out of any snapshot of the disk.
type Space struct {
	Inode proc.Inode // A copy of the folder has another.
	Fault string     // The last that had been noted of the disk.
}

// Make creates a container's scratch space, unless the disk is short of room.
func (d *Disk) Make(id container.ID) (Space, error) {
	dir := d.Path(id)
	if err := d.makeSpace(id); err != nil {
		return Space{}, err
	}
	_ = d.assignProject(dir) // Without one, its files are counted one by one.
	if err := d.Vouch(); err != nil {
		return Space{}, err
	}
	fault, err := d.faults.last()
	if err != nil {
		return Space{}, err
	}
	inode, err := proc.InodeOf(dir)
	if err != nil {
		return Space{}, err
	}
	return Space{inode, fault}, d.checkRoom()
}

// MakeUpper makes a container's UpperDir. It does so in its folder too, so that [HasImage] still knows after a boot.
func (d *Disk) MakeUpper(id container.ID) error {
	return errors.Join(os.MkdirAll(filepath.Join(d.Folder(id), UpperDir), 0o755), os.MkdirAll(filepath.Join(d.Path(id), UpperDir), 0o755))
}

// Check fails if a container's scratch space may not be as the container wrote it.
func (d *Disk) Check(id container.ID, space Space, exited bool) error {
	dir := d.Path(id)
	now, err := proc.InodeOf(dir)
	made := space.Inode != proc.Inode{}
	if made && (err != nil || now != space.Inode) || exited && !exists(filepath.Join(dir, ExitedFile)) {
		return ErrRolledBack
	}
	if err := d.Vouch(); err != nil {
		return err
	}
	err = d.faults.since(space.Fault)
	if errors.Is(err, errLow) && !exited { // One that is evicted for a low disk keeps its log and its checkpoint.
		return nil
	}
	return err
}

// Vouch looks for failed writes, makes a heartbeat, and notes any fault. It fails only if that could not be noted.
func (d *Disk) Vouch() error {
	_, unnoted := d.writes.look(d.dir, d.faults.note)
	return errors.Join(unnoted, d.heartbeat(mono.Now))
}

// How long a heartbeat may take before the node takes no more work, and before it gives up what it has. A backup may freeze a disk for some seconds.
const SlowAfter, HungAfter = 3 * time.Second, 20 * time.Second

// Step keeps up the watch while the agent has containers that may write. Call it at each step, from one goroutine. It never waits for the disk.
func (d *Disk) Step(busy bool) {
	if d.step.Outstanding() {
		if _, done := d.step.Try(0, nil); !done {
			d.late.Add(int64(host.Step)) // Counted in steps, so that a pause of this process is no hang.
			return
		}
	}
	d.late.Store(0)
	if busy { // If a failure lasts, the next start fails too, or the heartbeat at each exit.
		_, _ = d.step.Try(0, func() error {
			d.lodging.renewLimit()
			unnoted := d.Vouch()
			if !d.lodging.changing.TryLock() { // A disk watchdog that began now might have to be replaced at once.
				return unnoted
			}
			defer d.lodging.changing.Unlock()
			return errors.Join(unnoted, d.StartDiskWatchdog())
		})
	} else if d.writes.begun.Load() || d.lodging.present.Load() {
		_, _ = d.step.Try(0, d.rest)
	}
}

// rest lets go of an idle node's disk, so that it can be unmounted.
func (d *Disk) rest() error {
	if !d.cfg.HasContainers() {
		d.writes.close()
	}
	return d.giveBack()
}

// Stalled says so if a heartbeat has been under way for that long, and is otherwise empty. It never waits.
func (d *Disk) Stalled(by time.Duration) string {
	if time.Duration(d.late.Load()) < by {
		return ""
	}
	return fmt.Sprintf("the disk of %s has taken no write for over %v", d.cfg.StateDir, by)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
