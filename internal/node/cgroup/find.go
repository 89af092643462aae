//go:build linux

package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// Find returns the group at a path. An absolute path starts at the root of each hierarchy. A relative one starts at
// the caller's own group on v1. On v2 it starts at that group's parent, as runc's does, because a group that holds
// a process can give its children no controllers.
func Find(where string) (Group, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup", "cgroup2"))
	if err != nil {
		return Group{}, err
	}
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return Group{}, err
	}
	return locate(mounts, string(own), where)
}

func locate(mounts []*mountinfo.Info, procCgroup, where string) (Group, error) {
	if len(mounts) == 0 {
		return Group{}, errors.New("no cgroup file system is mounted: Sublet needs cgroup v1 or v2")
	}
	if slices.Contains(strings.Split(where, "/"), "..") {
		return Group{}, fmt.Errorf("the cgroup path %q leads upward", where)
	}
	own := ownPaths(procCgroup)
	g := Group{V2: mountOf(mounts, CPU) == nil && mountOf(mounts, Memory) == nil, Dirs: map[Controller]string{}}
	for _, c := range slices.Concat(required, optional) {
		tree := c
		if g.V2 {
			tree = Unified
		}
		mount := mountOf(mounts, tree)
		if mount == nil && slices.Contains(required, c) {
			return Group{}, fmt.Errorf("the %s cgroup controller is not mounted", c)
		} else if mount == nil {
			continue
		}
		start := "/"
		if !path.IsAbs(where) {
			if start = strings.TrimPrefix(own[tree], strings.TrimSuffix(mount.Root, "/")); g.V2 {
				start = path.Dir(start)
			}
		}
		g.Dirs[c] = filepath.Join(mount.Mountpoint, start, where)
	}
	if g.V2 {
		return g, checkControllers(mountOf(mounts, Unified).Mountpoint)
	}
	return g, nil
}

func checkControllers(root string) error {
	file := filepath.Join(root, "cgroup.controllers")
	has, err := readText(file)
	if err != nil {
		return err
	}
	for _, c := range required {
		if !slices.Contains(strings.Fields(has), c.v2()) {
			return fmt.Errorf("the %s cgroup controller is missing from %s", c.v2(), file)
		}
	}
	return nil
}

func mountOf(mounts []*mountinfo.Info, c Controller) *mountinfo.Info {
	for _, m := range mounts {
		if m.FSType == "cgroup2" && c == Unified ||
			m.FSType == "cgroup" && slices.Contains(strings.Split(m.VFSOptions, ","), string(c)) {
			return m
		}
	}
	return nil
}

// ownPaths parses /proc/PID/cgroup.
func ownPaths(text string) map[Controller]string {
	paths := map[Controller]string{}
	for line := range strings.Lines(text) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		if len(fields) != 3 {
			continue
		}
		if fields[1] == "" {
			paths[Unified] = fields[2]
			continue
		}
		for c := range strings.SplitSeq(fields[1], ",") {
			paths[Controller(c)] = fields[2]
		}
	}
	return paths
}
