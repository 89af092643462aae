//go:build linux

package linux

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/runner"
)

const (
	// offFile, in the state folder, is the node's off switch. It holds across a boot.
	offFile      = "off"
	localEvery   = 500 * time.Millisecond
	scratchEvery = time.Second
	// filesReserve is the inodes that must stay free.
	filesReserve = 10_000
)

// localState is what is read from the disk, in the background.
type localState struct {
	off    bool
	closed string
	disk   runner.Disk
}

// SwitchOff sets or clears a node's off switch. An agent that runs sees it within a second.
func SwitchOff(stateDir string, off bool) error {
	path := filepath.Join(stateDir, offFile)
	if !off {
		return os.RemoveAll(path)
	}
	if err := os.MkdirAll(stateDir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, nil, 0o600)
}

// IsSwitchedOff reads the switch. One that can't be read is off.
func IsSwitchedOff(stateDir string) bool {
	_, err := os.Lstat(filepath.Join(stateDir, offFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// ReadDisk returns the room on the file system that holds dir.
func ReadDisk(dir string) (runner.Disk, error) {
	var s unix.Statfs_t
	if err := unix.Statfs(dir, &s); err != nil {
		return runner.Disk{}, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	disk := runner.Disk{Free: grant.Bytes(s.Bavail) * grant.Bytes(s.Bsize), Files: int64(s.Ffree)}
	if s.Files == 0 { // It has no fixed number of inodes.
		disk.Files = 1 << 40
	}
	return disk, nil
}

func (h *Host) checkLocal() {
	state := &localState{off: IsSwitchedOff(h.cfg.StateDir)}
	found, _ := h.finder.findings() // Old ones will do.
	need := runner.Disk{Free: h.cfg.DiskReserve + found.Floor.Disk, Files: filesReserve + found.Floor.Files}
	last := h.local.Load()
	if last != nil && last.closed != "" { // Or it would open again as soon as its victims' files were gone.
		need = runner.Disk{Free: need.Free + h.cfg.DiskReserve/4, Files: need.Files + filesReserve}
	}
	var err error
	switch state.disk, err = ReadDisk(h.cfg.StateDir); {
	case err != nil:
		state.closed = err.Error()
	case state.disk.Free < need.Free:
		state.closed = fmt.Sprintf("the disk of %s has under %v free", h.cfg.StateDir, need.Free)
	case state.disk.Files < need.Files:
		state.closed = fmt.Sprintf("the disk of %s has under %d inodes free", h.cfg.StateDir, need.Files)
	}
	h.local.Store(state)
}
