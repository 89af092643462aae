//go:build linux

// Package cgroup reads and limits control groups, and hides whether the machine runs cgroup v1 or v2.
//
// A [Meter], a [Limiter] and a [QuotaFile] keep their files open, and so never wait long. Whatever goes by a path may wait
// for seconds, on a lock of the cgroup file system that a starved process holds. A file that is missing or can't be parsed is always an error, never a zero.
package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// OpenWithin is how long a step waits for a call that goes by a path. If that is late, a later step takes its result.
const OpenWithin = 40 * time.Millisecond

// Controller names one of the kernel's controllers, or a v1 hierarchy that has none.
type Controller string

// The controllers. A Group always has the first four.
const (
	CPU     Controller = "cpu"
	CPUAcct Controller = "cpuacct"
	Memory  Controller = "memory"
	PIDs    Controller = "pids"
	IO      Controller = "blkio"
	CPUSet  Controller = "cpuset"
	Freezer Controller = "freezer"
	Unified Controller = "unified"      // The v2 tree. On a v1 machine it serves only for pressure.
	Systemd Controller = "name=systemd" // Where systemd looks for a unit's processes on v1.
)

var (
	required = []Controller{CPU, CPUAcct, Memory, PIDs}
	optional = []Controller{IO, CPUSet, Freezer, Unified, Systemd}
)

// Group is one cgroup, which need not exist yet. On v1 it is a folder in each hierarchy; on v2 they are all the same.
type Group struct {
	V2   bool
	Dirs map[Controller]string
	// Nested says that the group's processes are in groups beneath it, as a pod's are. Processes, Threads and Drain then take those in.
	Nested bool `json:",omitempty"`
}

// String returns the group's folder in the memory hierarchy.
func (g Group) String() string { return g.Dirs[Memory] }

// Child returns the group at the given path beneath g.
func (g Group) Child(path string) Group {
	child := Group{V2: g.V2, Dirs: make(map[Controller]string, len(g.Dirs))}
	for c, dir := range g.Dirs {
		child.Dirs[c] = filepath.Join(dir, path)
	}
	return child
}

// Only returns g in the given controllers' hierarchies alone. On v2, where there is only one, it returns g.
func (g Group) Only(controllers ...Controller) Group {
	if g.V2 {
		return g
	}
	only := Group{Dirs: maps.Clone(g.Dirs)}
	maps.DeleteFunc(only.Dirs, func(c Controller, _ string) bool { return !slices.Contains(controllers, c) })
	return only
}

// Leaf returns a child of g in the hierarchies that count, limit and freeze. In the others, where a group of its own would
// cost time and give nothing, its processes belong in g: see [Group.JoinFiles].
func (g Group) Leaf(name string) Group {
	return g.Only(append([]Controller{Freezer}, required...)...).Child(name)
}

// folders returns each of g's folders once.
func (g Group) folders() []string { return slices.Compact(slices.Sorted(maps.Values(g.Dirs))) }

// path returns one of g's files, by its names on v1 and v2.
func (g Group) path(c Controller, v1, v2 string) string {
	if g.V2 {
		return filepath.Join(g.Dirs[c], v2)
	}
	return filepath.Join(g.Dirs[c], v1)
}

// Exists reports whether g has been made.
func (g Group) Exists() bool {
	_, err := os.Stat(g.Dirs[Memory])
	return err == nil
}

// Make creates g if it is not there. Its parent must be, and on v2 must have had [Group.Delegate] called.
func (g Group) Make() error {
	for _, dir := range g.folders() {
		if err := os.Mkdir(dir, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	dir, ok := g.Dirs[CPUSet]
	if g.V2 || !ok {
		return nil
	}
	for _, name := range []string{"cpuset.cpus", "cpuset.mems"} { // A new v1 cpuset is empty, and takes no process.
		if own, err := readText(filepath.Join(dir, name)); err != nil || own != "" {
			continue
		}
		inherited, err := readText(filepath.Join(dir, "..", name))
		if err != nil {
			return err
		}
		if err := write(filepath.Join(dir, name), inherited); err != nil {
			return err
		}
	}
	return nil
}

// Delegate gives g's children the controllers that count and limit, and those of extra that g has itself.
// On v2, g can then hold no process of its own.
func (g Group) Delegate(extra ...Controller) error {
	if !g.V2 {
		return nil
	}
	has, err := readText(filepath.Join(g.String(), "cgroup.controllers"))
	if err != nil {
		return err
	}
	enable := []string{"+cpu", "+memory", "+pids"}
	for _, c := range extra {
		if slices.Contains(strings.Fields(has), c.v2()) {
			enable = append(enable, "+"+c.v2())
		}
	}
	return write(filepath.Join(g.String(), "cgroup.subtree_control"), strings.Join(enable, " "))
}

func (c Controller) v2() string {
	switch c {
	case IO:
		return "io"
	case CPUAcct:
		return "cpu"
	default:
		return string(c)
	}
}

// Remove deletes g and the groups beneath it, which must hold no process. A group that is not there is no error.
func (g Group) Remove() error {
	g.dropKernelCaches()
	var errs []error
	for _, dir := range g.folders() {
		errs = append(errs, removeTree(dir))
	}
	return errors.Join(errs...)
}

func removeTree(dir string) error {
	err := unix.Rmdir(dir)
	if errors.Is(err, unix.EBUSY) {
		for _, name := range children(dir) {
			if err := removeTree(filepath.Join(dir, name)); err != nil {
				return err
			}
		}
		err = unix.Rmdir(dir)
	}
	if err == nil || errors.Is(err, unix.ENOENT) {
		return nil
	}
	return &fs.PathError{Op: "remove", Path: dir, Err: err}
}

// Children returns the names of the groups directly beneath g.
func (g Group) Children() []string { return children(g.Dirs[Memory]) }

func children(dir string) []string {
	const leafLinks = 2 // A folder has one more for each folder in it. Listing a group's many files costs ten times as much.
	if stat := new(unix.Stat_t); unix.Stat(dir, stat) == nil && stat.Nlink == leafLinks {
		return nil
	}
	entries, _ := os.ReadDir(dir) // A group that is gone has no children.
	var names []string
	for _, e := range entries {
		if e.IsDir() {
			names = append(names, e.Name())
		}
	}
	return names
}

// Processes returns the processes that g itself holds, as the CPU controller sees them.
func (g Group) Processes() ([]int, error) { return g.listIDs("cgroup.procs", "cgroup.procs") }

// Charged returns the processes that g itself holds, as the memory controller sees them.
func (g Group) Charged() ([]int, error) {
	return readIDs(filepath.Join(g.Dirs[Memory], "cgroup.procs"))
}

func readIDs(path string) ([]int, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	var pids []int
	for field := range strings.FieldsSeq(text) {
		pid, err := strconv.Atoi(field)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if pid > 0 { // One in another PID namespace reads as 0, which as a target would mean the caller.
			pids = append(pids, pid)
		}
	}
	return pids, nil
}

// Threads lists the threads that share g's CPU.
func (g Group) Threads() ([]int, error) { return g.listIDs("tasks", "cgroup.threads") }

func readText(path string) (string, error) {
	var f file
	if err := f.open(path); err != nil {
		return "", err
	}
	defer f.close()
	text, err := f.readAll()
	return strings.TrimSpace(string(text)), err
}

// write never creates the file, so that a controller that is missing shows as an error. Nor does it truncate it, which
// would lock the whole file system.
func write(path, value string) error {
	var f file
	if err := f.openFor(unix.O_WRONLY, path); err != nil {
		return err
	}
	defer f.close()
	return f.write(value)
}

// writeIfThere sets a file that only some kernels have.
func writeIfThere(path, value string) error {
	if err := write(path, value); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
