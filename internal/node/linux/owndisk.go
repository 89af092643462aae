//go:build linux

package linux

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/scratch"
)

// Volume returns the sizing of batch's scratch disk. There is none if the state folder has a file system to itself, or the agent is
// in a pod, and so runs no tasks.
func (cfg *Config) Volume() scratch.Sizing {
	switch exactly := cfg.Containers.Volume.Exactly; {
	case cfg.InPod || cfg.onOwnDisk || CheckOwnDisk(cfg.StateDir) == nil:
		return scratch.Sizing{}
	case cfg.Scope.confined(): // It shares the disk with the machine's other parts.
		return scratch.Sizing{Exactly: exactly, AtMost: cfg.Scope.Memory}
	default:
		return scratch.Sizing{Exactly: exactly, AtMost: cfg.Containers.Scratch * grant.Bytes(runtime.NumCPU())}
	}
}

// VolumeInUse returns the size of the scratch disk that the node's containers have now, if they have one.
func VolumeInUse(runBase string) (size grant.Bytes, inUse bool) {
	dir, err := runDirIn(runBase)
	if err != nil {
		return 0, false
	}
	return scratch.VolumeInUse(string(dir))
}

// CheckOwnDisk fails if the file system of scratch space has anything that is not in the state folder.
func CheckOwnDisk(state string) error {
	path := filepath.Join(state, scratch.Dir)
	nearest := Nearest(path)
	resolved, err := filepath.EvalSymlinks(nearest)
	if err != nil {
		return err
	}
	path = filepath.Join(resolved, strings.TrimPrefix(path, nearest))
	mounts, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return !scratch.Beneath(path, m.Mountpoint), false })
	if err != nil {
		return err
	}
	if len(mounts) == 0 {
		return fmt.Errorf("nothing is mounted above %s", path)
	}
	slices.SortStableFunc(mounts, func(a, b *mountinfo.Info) int { return len(a.Mountpoint) - len(b.Mountpoint) })
	mount := mounts[len(mounts)-1] // Of two on one folder, the later covers the earlier.
	if mount.Root != "/" {
		return fmt.Errorf("%s is only a part of the file system of %s", mount.Mountpoint, mount.Source)
	}
	for dir := filepath.Dir(path); dir != mount.Mountpoint && scratch.Beneath(dir, mount.Mountpoint); dir = filepath.Dir(dir) {
		if other := besides(dir); other != "" {
			return fmt.Errorf("scratch space shares its file system with %s", other)
		}
	}
	return nil
}

// besides returns some other file in the folder that has path, if there is any.
func besides(path string) string {
	entries, _ := os.ReadDir(filepath.Dir(path)) // The agent has yet to make one that is missing.
	for _, e := range entries {
		if e.Name() != filepath.Base(path) && e.Name() != "lost+found" {
			return filepath.Join(filepath.Dir(path), e.Name())
		}
	}
	return ""
}
