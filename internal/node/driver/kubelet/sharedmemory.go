//go:build linux

package kubelet

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/proc"
)

// freeSharedMemory frees what would outlive the pod's processes until the pod is deleted, which takes the API server. It drops errors:
// the kubelet or the keeper may be removing the same files, and what stays counts as memory that can't be lent.
func (s *Sandbox) freeSharedMemory() {
	if s.Dir != "" {
		emptyDirs := s.emptyDirs()
		volumes, _ := os.ReadDir(emptyDirs)
		for _, volume := range volumes {
			emptyTmpfs(filepath.Join(emptyDirs, volume.Name()))
		}
	}
	if s.Shm != "" {
		emptyTmpfs(proc.OnHost(s.Shm))
	}
	s.removeSegments()
}

// emptyDirs returns the folder that has each of the pod's emptyDir volumes, by its name.
func (s *Sandbox) emptyDirs() string {
	return proc.OnHost(filepath.Join(s.Dir, "volumes", "kubernetes.io~empty-dir"))
}

// emptyTmpfs leaves a folder on any other file system alone.
func emptyTmpfs(dir string) {
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) != nil || stat.Type != unix.TMPFS_MAGIC {
		return
	}
	root, err := os.OpenRoot(dir) // No link that the pod has made leads out of this.
	if err != nil {
		return
	}
	defer root.Close()
	entries, _ := fs.ReadDir(root.FS(), ".")
	for _, e := range entries {
		_ = root.RemoveAll(e.Name())
	}
}

// removeSegments frees the pod's System V shared memory, which the sandbox's IPC namespace holds.
func (s *Sandbox) removeSegments() {
	namespace, err := os.Open(s.IPC)
	if err != nil {
		return
	}
	defer namespace.Close()
	var stat unix.Stat_t
	if unix.Fstat(int(namespace.Fd()), &stat) != nil || stat.Ino != s.IPCInode {
		return
	}
	_ = proc.InNamespace(namespace, func() error { // The write destroys each segment whose creator has exited.
		return os.WriteFile("/proc/sys/kernel/shm_rmid_forced", []byte("1"), 0)
	})
}
