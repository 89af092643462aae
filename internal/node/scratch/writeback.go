//go:build linux

package scratch

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/proc"
)

// A disk may fail a write long after the call that made it. The kernel then keeps the page as clean, and the file reads as zeros
// once that is dropped. It tells only whoever syncs, and a sync of the whole disk would hold up the services. But a sync of a
// volatile overlay writes nothing, and fails if any write beneath it has failed since it was mounted: see filesystems/overlayfs.rst.

// ErrWriteFailed is a failure of write-back.
var ErrWriteFailed = errors.New("the node's disk failed a write, so it may have lost some of what it wrote")

// writeWatch is one process's watch for such failures. The zero value is an agent's. Any goroutine may use it, and may block.
type writeWatch struct {
	diskWatchdogs bool
	begun         atomic.Bool // There is something to close.

	mu       sync.Mutex
	overlay  *os.File // Its root, which is mounted nowhere.
	device   uint64   // Beneath it.
	refused  bool     // The file system can't be under one, or this process may not mount.
	failures int
}

// look notes a fault if a write has failed since the last look, and returns how many this watch has found. It fails only if
// that could not be noted.
func (w *writeWatch) look(dir string, note func(error) error) (failures int, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.overlay == nil || w.overlay.Sync() == nil {
		if err := w.cover(dir); !errors.Is(err, unix.EIO) { // After any other error, the next look tries again.
			return w.failures, nil
		}
	}
	w.failures++
	if err := note(ErrWriteFailed); err != nil {
		return w.failures, err
	}
	w.closeLocked()
	if disk, err := os.Open(dir); err == nil { // None can be mounted until the failure has been reported to a sync.
		_, _ = unix.Syncfs(int(disk.Fd())), disk.Close()
	}
	_ = w.cover(dir) // The next look finds the same.
	return w.failures, nil
}

// cover sees that the overlay is over the folder's disk, which may have been replaced. EIO is a failure that nobody has heard of.
func (w *writeWatch) cover(dir string) error {
	now, err := proc.InodeOf(dir)
	if err != nil || (w.overlay != nil || w.refused) && now.Device == w.device {
		return err
	}
	w.closeLocked()
	name := ".overlay"
	if w.diskWatchdogs {
		name = ".stampers-overlay"
	}
	w.overlay, err = mountVolatile(filepath.Join(dir, name))
	w.device, w.refused = now.Device, errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENODEV) || errors.Is(err, fs.ErrPermission)
	w.begun.Store(true)
	return err
}

// mountVolatile returns the root of an empty overlay. Its folders are removed at once, as nothing is ever looked up in it.
func mountVolatile(dir string) (*os.File, error) {
	config, err := unix.Fsopen("overlay", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(config)
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir) // The next mount removes what is left.
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	layers, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer layers.Close()
	for _, layer := range []string{"lowerdir", "upperdir", "workdir"} {
		path := fmt.Sprintf("/proc/self/fd/%d/%s", layers.Fd(), layer) // The real one may be too long, or have a comma.
		if err := os.Mkdir(path, 0o700); err != nil {
			return nil, err
		}
		if err := unix.FsconfigSetString(config, layer, path); err != nil {
			return nil, err
		}
	}
	if err := unix.FsconfigSetFlag(config, "volatile"); err != nil {
		return nil, err
	}
	if err := unix.FsconfigCreate(config); err != nil {
		return nil, err
	}
	mounted, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(mounted)
	root, err := unix.Openat(mounted, ".", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(root), dir), nil
}

// close lets go of the disk, until the next look.
func (w *writeWatch) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.closeLocked()
	w.begun.Store(false)
}

func (w *writeWatch) closeLocked() {
	_ = w.overlay.Close() // A nil file is fine.
	w.overlay, w.refused = nil, false
}

// share calls start with the overlay, or with nil, so that a disk watchdog's watch begins where the agent's did.
func (w *writeWatch) share(start func(overlay *os.File) error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return start(w.overlay)
}

// inherit makes the watch a disk watchdog's. If it was given no overlay, its first look mounts one.
func (w *writeWatch) inherit(fd int, dir string) {
	w.diskWatchdogs = true
	var given unix.Statfs_t
	if disk, err := proc.InodeOf(dir); err == nil && unix.Fstatfs(fd, &given) == nil && given.Type == unix.OVERLAYFS_SUPER_MAGIC {
		w.overlay, w.device = os.NewFile(uintptr(fd), "overlay"), disk.Device
	}
}

// since returns a check that fails if the disk has failed a write since this call.
func (w *writeWatch) since(dir string, note func(error) error) func() error {
	before, _ := w.look(dir, note) // The count is right either way.
	return func() error {
		if now, _ := w.look(dir, note); now != before {
			return ErrWriteFailed
		}
		return nil
	}
}

// WhileWritesHold returns a check that fails if the disk has failed a write since this call.
func (d *Disk) WhileWritesHold() func() error {
	held := d.writes.since(d.dir, d.faults.note)
	return func() error { return cmp.Or(held(), d.lodging.with((*volume).check)) }
}

// WatchWrites does the same for the file system of any folder in which it may make one. Call the check exactly once. A sync of each
// file can't stand in for it, since the kernel forgets a file's error along with its inode when memory is short.
func WatchWrites(dir string) (check func() error) {
	w := new(writeWatch)
	held := w.since(dir, func(error) error { return nil })
	return func() error {
		defer w.close()
		return held()
	}
}
