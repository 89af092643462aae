//go:build linux

package cgroup

import (
	"errors"
	"io/fs"
	"os"
)

// CanFreeze reports whether the machine has a freezer for g.
func (g Group) CanFreeze() bool { return g.Dirs[Freezer] != "" }

// Freeze stops g's processes when they next leave the kernel. On v1 they can't die until they are thawed or moved.
func (g Group) Freeze() error {
	if !g.CanFreeze() {
		return errors.New("the freezer cgroup controller is not mounted")
	}
	if g.V2 {
		return write(g.path(Freezer, "", "cgroup.freeze"), "1")
	}
	state := g.path(Freezer, "freezer.state", "")
	if err := write(state, "FROZEN"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The containers of 0.1 have no group in this hierarchy. A process is frozen as it joins, so its forks come to an end.
	if _, err := g.Processes(); err != nil {
		return err
	}
	if err := errors.Join(os.Mkdir(g.Dirs[Freezer], 0o755), write(state, "FROZEN")); err != nil {
		return err
	}
	for range movePasses {
		pids, _ := g.Processes() // A group that is gone has none.
		for _, pid := range pids {
			_ = g.Only(Freezer).Add(pid) // One that has exited needs no move.
		}
	}
	return nil
}

// Thaw undoes Freeze. A group that is not there is no error.
func (g Group) Thaw() error {
	switch {
	case !g.CanFreeze():
		return nil
	case g.V2:
		return writeIfThere(g.path(Freezer, "", "cgroup.freeze"), "0")
	}
	return writeIfThere(g.path(Freezer, "freezer.state", ""), "THAWED")
}
