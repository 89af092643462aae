//go:build linux

package exec

import (
	"os"

	"golang.org/x/sys/unix"
)

// WriteOut starts the writing of the dirty pages on each disk that containers can write to. The kernel would leave them for half a
// minute, and has no call for one cgroup's alone.
func (d *Driver) WriteOut() {
	for _, dir := range append(d.disk.Disks(), d.cfg.Shared...) {
		d.WriteOutDiskOf(dir)
	}
}

// WriteOutDiskOf does so for the disk of one folder or plain file. It never waits, and a disk that hangs holds up no other.
// Any goroutine may call it.
func (d *Driver) WriteOutDiskOf(path string) {
	d.unlessUnderWay(path, func() {
		var stat unix.Stat_t
		if err := unix.Stat(path, &stat); err != nil {
			return // No container can write there either.
		}
		if kind := stat.Mode & unix.S_IFMT; kind == unix.S_IFDIR || kind == unix.S_IFREG { // To open a device may set it going.
			d.unlessUnderWay(stat.Dev, func() { d.syncDiskOf(path) })
		}
	})
}

func (d *Driver) unlessUnderWay(key any, work func()) {
	if _, underWay := d.writingOut.LoadOrStore(key, nil); !underWay {
		go func() {
			defer d.writingOut.Delete(key)
			work()
		}()
	}
}

func (d *Driver) syncDiskOf(path string) {
	disk, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return // It has just gone.
	}
	defer disk.Close()
	if d.closing.Load() {
		return
	}
	d.disk.WhileWritesHold() // A watch that began after the sync would not hear of a failure that the sync was told of.
	d.complain(os.NewSyscallError("syncfs of "+path, unix.Syncfs(int(disk.Fd()))))
}
