//go:build linux

package exec

import (
	"os"

	"golang.org/x/sys/unix"
)

// WriteOut starts the writing of the dirty pages on each disk that containers can write to. The kernel would leave them for half a
// minute, and has no call for one cgroup's alone. It never waits, and a disk that hangs holds up no other.
func (d *Driver) WriteOut() {
	for _, dir := range append([]string{d.cfg.StateDir}, d.cfg.Shared...) {
		if _, underWay := d.writingOut.LoadOrStore(dir, nil); underWay {
			continue
		}
		go func() {
			defer d.writingOut.Delete(dir)
			disk, err := os.OpenFile(dir, os.O_RDONLY|unix.O_NONBLOCK, 0)
			if err != nil {
				return // No container can write there either.
			}
			defer disk.Close()
			if d.closing.Load() {
				return
			}
			d.disk.WhileWritesHold() // A watch that began after the sync would not hear of a failure that the sync was told of.
			d.complain(os.NewSyscallError("syncfs of "+dir, unix.Syncfs(int(disk.Fd()))))
		}()
	}
}
