//go:build linux

package site

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const (
	groupPrefix  = "sublet-audit."
	serviceGroup = "service"
	cpusetMount  = "/sys/fs/cgroup/cpuset/"
)

// group is a node's cgroup: one folder in each hierarchy, beneath the cgroup that this process is in,
// or on version 2 beside it.
type group []string

func ownGroup(name string) (group, error) {
	data, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	lines := strings.Fields(string(data))
	var g group
	for _, line := range lines {
		fields := strings.SplitN(line, ":", 3)
		mount := strings.TrimPrefix(fields[1], "name=")
		if mount == "" && len(lines) > 1 {
			mount = "unified"
		}
		if len(lines) == 1 { // On version 2, a group with a process can give its children no controllers, so the agent starts above it.
			fields[2] = filepath.Dir(fields[2])
		}
		// A service needs only the hierarchies that count CPU and memory, but the agent uses more, which are removed too.
		g = append(g, filepath.Join("/sys/fs/cgroup", mount, fields[2], name))
	}
	return g, nil
}

// services returns the service's folders, in the hierarchies that hold and count CPU and memory.
func (g group) services() []string {
	var dirs []string
	for _, dir := range g {
		mount := strings.Split(dir, "/")[4]
		if len(g) == 1 || strings.HasPrefix(mount, "cpu") || mount == "memory" {
			dirs = append(dirs, filepath.Join(dir, serviceGroup))
		}
	}
	return dirs
}

// create makes the service's cgroup. A version 1 cpuset takes no process until it has CPUs and memory nodes.
func (g group) create(cpus string) error {
	for _, dir := range g.services() {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
		if !strings.HasPrefix(dir, cpusetMount) {
			continue
		}
		mems, err := os.ReadFile(filepath.Join(dir, "../../cpuset.mems"))
		for _, level := range []string{filepath.Dir(dir), dir} {
			err = errors.Join(err,
				os.WriteFile(filepath.Join(level, "cpuset.cpus"), []byte(cpus), 0),
				os.WriteFile(filepath.Join(level, "cpuset.mems"), mems, 0))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// outweigh gives the group the greatest weight for CPU.
func (g group) outweigh() error {
	if len(g) == 1 {
		return os.WriteFile(filepath.Join(g[0], "cpu.weight"), []byte("10000"), 0)
	}
	i := slices.IndexFunc(g, func(dir string) bool { return slices.Contains(strings.Split(strings.Split(dir, "/")[4], ","), "cpu") })
	if i < 0 {
		return errors.New("no hierarchy of cgroups has the controller cpu")
	}
	return os.WriteFile(filepath.Join(g[i], "cpu.shares"), []byte("262144"), 0)
}

func (g group) admit(pid int) error {
	var err error
	for _, dir := range g.services() {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0))
	}
	return err
}

// folders returns every folder of the group, children before their parents.
func (g group) folders() []string {
	var dirs []string
	for _, top := range g {
		_ = filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error { // Folders come and go.
			if err == nil && entry.IsDir() {
				dirs = append(dirs, path)
			}
			return nil
		})
	}
	slices.Reverse(dirs)
	return dirs
}

func (g group) pids() []int {
	var pids []int
	for _, dir := range g.folders() {
		data, _ := os.ReadFile(filepath.Join(dir, "cgroup.procs")) // A folder that has gone has none.
		for word := range strings.FieldsSeq(string(data)) {
			if pid, _ := strconv.Atoi(word); pid > 0 {
				pids = append(pids, pid)
			}
		}
	}
	slices.Sort(pids)
	return slices.Compact(pids)
}

// containers returns the ids of the containers whose cgroups have a process.
func (g group) containers() []string {
	var ids []string
	dirs := slices.DeleteFunc(g.services(), func(dir string) bool { return strings.HasPrefix(dir, cpusetMount) })
	files, _ := filepath.Glob(filepath.Join(dirs[0], "../*/c-*/cgroup.procs")) // The pattern is sound.
	for _, file := range files {
		if pids, _ := os.ReadFile(file); len(pids) > 0 {
			ids = append(ids, strings.TrimPrefix(filepath.Base(filepath.Dir(file)), "c-"))
		}
	}
	return ids
}

// thaw lets the processes that a version 1 freezer holds take their signals.
func (g group) thaw() {
	for _, dir := range g.folders() {
		if state, err := os.OpenFile(filepath.Join(dir, "freezer.state"), os.O_WRONLY, 0); err == nil { // Only that hierarchy has the file.
			_, _ = state.WriteString("THAWED") // The folder may have just gone.
			state.Close()
		}
	}
}

func (g group) remove() error {
	var err error
	for _, dir := range g.folders() {
		err = errors.Join(err, os.Remove(dir))
	}
	return err
}
