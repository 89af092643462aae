//go:build linux

package runner

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const holderFile = "holder"

func openNonblocking(path string, mode int) (int, error) {
	fd, err := unix.Open(path, mode|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return fd, nil
}

// releaseHolder ends the holder that reads the FIFO at path, if there is one.
func releaseHolder(path string) {
	if fd, err := openNonblocking(path, unix.O_WRONLY); err == nil {
		_, _ = unix.Write(fd, []byte("\n")) // It fails only if the holder has just gone.
		_ = unix.Close(fd)
	}
}

// ReleaseOrphans ends the holders whose folders have been removed.
func (l Layout) ReleaseOrphans() {
	base, err := filepath.EvalSymlinks(filepath.Dir(l.RunDir))
	if err != nil {
		base = filepath.Dir(l.RunDir)
	}
	containers := Layout{RunDir: filepath.Join(base, filepath.Base(l.RunDir))}.containers()
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range processes {
		var owner unix.Stat_t
		if unix.Stat(dir, &owner) != nil || int(owner.Uid) != os.Geteuid() { // A look at a throttled command's files may wait for long.
			continue
		}
		input, _ := os.Readlink(dir + "/fd/0") // A process that is gone has none.
		if strings.HasPrefix(input, containers+"/") && strings.HasSuffix(input, "/"+holderFile+" (deleted)") {
			releaseHolder(dir + "/fd/0")
		}
	}
}
