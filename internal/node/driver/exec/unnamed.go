//go:build linux

package exec

import (
	"strconv"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/scratch"
)

// unnamedSize returns the scratch space in files that have no name, and that a container's processes hold open or mapped.
// Whatever can't be read has just been closed.
func unnamedSize(t *task, dir string) (size grant.Bytes) {
	type file struct{ mount, number uint64 }
	own := []string{"tmp", "var/tmp"}
	if scratch.HasImage(dir) {
		own = append(own, ".") // An image's root is writable.
	}
	if t.record.Checkpoint != "" {
		own = append(own, t.record.Checkpoint)
	}
	seen, mounts := map[file]bool{}, map[uint64]bool{}
	pids, _ := t.Group.Processes()
	for _, pid := range pids {
		procDir := "/proc/" + strconv.Itoa(pid)
		for _, dir := range own {
			if s, err := proc.Statx(procDir+"/root/"+dir, unix.AT_SYMLINK_NOFOLLOW); err == nil && pid != t.waiterPID() {
				mounts[s.Mnt_id] = true
			}
		}
		for s, err := range proc.HeldFiles(pid, true) {
			if err == nil && s.Nlink == 0 && mounts[s.Mnt_id] && !seen[file{s.Mnt_id, s.Ino}] {
				seen[file{s.Mnt_id, s.Ino}], size = true, size+scratch.Written(int64(s.Size), int64(s.Blocks))
			}
		}
	}
	return size
}
