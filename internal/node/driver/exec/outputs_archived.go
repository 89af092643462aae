//go:build linux

package exec

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/archive"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
)

// statsPerRead is how many files of a folder cost as much as one read of /proc.
const statsPerRead = 20

// addArchived adds the files of an output that is a folder or a glob, as a process sees them. It reports whether there are any.
func (l *leftoverLooker) addArchived(names map[proc.Inode]string, pid int, name string) bool {
	seen := filepath.Dir(output.AsSeen(l.record.Outputs[name], l.record.Checkpoint))
	folder, err := securejoin.SecureJoin(fmt.Sprintf("/proc/%d/root", pid), seen)
	if err != nil {
		return false
	}
	root, err := os.OpenRoot(folder + "/.") // The opening of a pipe by that name would wait.
	if err != nil {
		return false
	}
	defer root.Close()
	_, takes := container.SplitArchive(name)
	listed, err := archive.List(archive.Folder{Root: root}, archive.Options{Limit: math.MaxInt64, Match: takes})
	if err != nil {
		return false
	}
	for path := range listed.Files {
		if len(names)%statsPerRead == 0 {
			l.pay()
		}
		if file, err := proc.Statx(filepath.Join(folder, path), unix.AT_SYMLINK_NOFOLLOW); err == nil {
			l.addOutput(names, file, name)
		}
	}
	entries, _ := fs.ReadDir(root.FS(), ".") // It has just been listed.
	for _, entry := range entries {
		if entry.Type() == fs.ModeSymlink && !strings.HasSuffix(name, "/") && takes(entry.Name()) { // A glob follows the links that it matches.
			if file, err := proc.StatxAs(pid, filepath.Join(seen, entry.Name())); err == nil {
				l.addOutput(names, file, name)
			}
		}
	}
	return !listed.Empty()
}
