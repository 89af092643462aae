package raftlog

import (
	"os"
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// mostResident is the size of a log that may stay in the process's memory.
const mostResident = 32 << 20

// shedPages leaves the log's pages to the page cache. bbolt maps the file whole, and each page that it has once touched would
// stay in the process, although few are read twice. Its store does not give out the address, so that comes from /proc.
func (d *disk) shedPages() {
	info, err := os.Stat(filepath.Join(d.dir, logFile))
	if err != nil || info.Size() <= mostResident {
		return
	}
	self, err := procfs.Self()
	if err != nil {
		return
	}
	d.mapping.Lock()
	defer d.mapping.Unlock()
	maps, _ := self.ProcMaps()
	for _, m := range maps {
		if m.Perms.Shared && !m.Perms.Write && sameFile(m.Pathname, info) {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_DONTNEED)
		}
	}
}

func sameFile(path string, as os.FileInfo) bool {
	info, err := os.Stat(path)
	return err == nil && os.SameFile(info, as)
}
