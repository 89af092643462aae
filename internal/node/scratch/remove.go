//go:build linux

package scratch

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/chore"
	"sublet.example/sublet/internal/node/rundir"
)

const (
	// namesAtOnce is how many of a folder's names are read in one piece of work, and cutAtOnce how much of a file is freed.
	namesAtOnce, cutAtOnce = 256, 8 << 20
	// deepest bounds the folders that are open at once. Those beneath go in one piece.
	deepest = 256
)

// Remove is [os.RemoveAll] in small pieces of work, for a folder that nothing writes to any more. Once giveUp says so, it leaves the rest.
func Remove(dir string, giveUp func() bool) error {
	if !empty(unix.AT_FDCWD, dir, 0, giveUp) {
		return nil
	}
	return os.RemoveAll(dir) // It meets any error again, and names it.
}

// Remove does so to a container's scratch space and its folder. The folder goes even if the volume has failed, which it would keep.
func (d *Disk) Remove(id container.ID, giveUp func() bool) error {
	var onVolume error
	if d.OnVolume(id) && exists(d.Path(id)) {
		if onVolume = Remove(d.Path(id), giveUp); giveUp() {
			return onVolume
		}
	}
	return errors.Join(onVolume, Remove(d.Folder(id), giveUp))
}

// List returns the containers that have a folder or a scratch space. The folder may have been lost with its disk.
func (d *Disk) List() []container.ID {
	ids, _ := rundir.ListIDs(d.dir)         // Open has just made it.
	spaces, _ := rundir.ListIDs(d.Volume()) // There may be no volume.
	return slices.Compact(slices.Sorted(slices.Values(append(ids, spaces...))))
}

// empty removes what it can of a folder's contents, and reports false if it gave up.
func empty(parent int, name string, depth int, giveUp func() bool) bool {
	fd, err := unix.Openat(parent, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return true
	}
	dir := os.NewFile(uintptr(fd), name)
	defer dir.Close()
	for {
		names, _ := dir.Readdirnames(namesAtOnce) // There are none after an error.
		if len(names) == 0 || depth == deepest {
			return true
		}
		for _, name := range names {
			if giveUp() || !removeEntry(fd, name, depth, giveUp) {
				return false
			}
			chore.Yield()
		}
	}
}

func removeEntry(dir int, name string, depth int, giveUp func() bool) (done bool) {
	var stat unix.Stat_t
	done, flags := true, 0
	switch err := unix.Fstatat(dir, name, &stat, unix.AT_SYMLINK_NOFOLLOW); {
	case err != nil:
	case stat.Mode&unix.S_IFMT == unix.S_IFDIR:
		done, flags = empty(dir, name, depth+1, giveUp), unix.AT_REMOVEDIR
	case stat.Mode&unix.S_IFMT == unix.S_IFREG && stat.Nlink == 1 && stat.Blocks*blockSize > cutAtOnce: // A kept output is a second link.
		done = cutDown(dir, name, &stat, giveUp)
	}
	if done {
		_ = unix.Unlinkat(dir, name, flags) // See Remove.
	}
	return done
}

// cutDown frees a large file's cache piece by piece, which its removal would do in one call of up to seconds.
func cutDown(dir int, name string, stat *unix.Stat_t, giveUp func() bool) (done bool) {
	fd, err := unix.Openat(dir, name, unix.O_WRONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return true
	}
	defer unix.Close(fd)
	// The kernel gives this lease only if nobody else has the file open, as the reader of an output whose log has since been dropped may.
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return true
	}
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK); err != nil {
		return true
	}
	piece := max(cutAtOnce, stat.Size/(stat.Blocks*blockSize/cutAtOnce)) // Holes cost nothing.
	for size := stat.Size - piece; size > 0 && unix.Ftruncate(fd, size) == nil; size -= piece {
		if chore.Yield(); giveUp() {
			return false
		}
	}
	return true
}
