//go:build linux

package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/scratch"
)

// checkScratchDisk warns of a file system on which a fault could pass unseen, or a shortage cost more containers than it must.
func (d *doctor) checkScratchDisk() {
	state, err := filepath.Abs(d.StateDir)
	dir := linux.Nearest(filepath.Join(state, scratch.Dir))
	if err == nil {
		err = checkOwnDisk(state)
	}
	d.note("own disk", "only Sublet writes to the file system of "+dir, err, Warning,
		"mount a file system of its own on --state-dir; except on XFS, a program that takes all of a shared one for under 0.1 s can cut a task's file unseen")
	err = scratch.CheckQuotas(dir)
	if err != nil {
		err = fmt.Errorf("%s has no project quotas for Sublet, so a short disk may cost all containers if they have many files (%w)", dir, err)
	}
	d.note("quotas", "project quotas give each container's use of the disk", err, Warning,
		"use Linux 5.14 or later, and mount XFS with prjquota, or make ext4 with -O project,quota")
}

// checkOwnDisk fails if the file system of scratch space has anything that is not in the state folder.
func checkOwnDisk(state string) error {
	path := filepath.Join(state, scratch.Dir)
	nearest := linux.Nearest(path)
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
