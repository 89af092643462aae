//go:build linux

package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

const realTimeBudget = "cpu.rt_runtime_us"

// BudgetsRealTime reports whether a thread can be real-time in g only if g has a budget for that, as under CONFIG_RT_GROUP_SCHED.
func (g Group) BudgetsRealTime() bool {
	_, err := readText(filepath.Join(g.Dirs[CPU], realTimeBudget))
	return !errors.Is(err, fs.ErrNotExist)
}

// AllowRealTime gives g a share of its parent's real-time budget, on a kernel that has those. Its siblings may have the rest.
func (g Group) AllowRealTime(share float64) error {
	if !g.BudgetsRealTime() {
		return nil
	}
	var parents int64
	if err := readNumbers(filepath.Join(g.Dirs[CPU], "..", realTimeBudget), &parents); err != nil {
		return err
	}
	return write(filepath.Join(g.Dirs[CPU], realTimeBudget), strconv.FormatInt(int64(share*float64(parents)), 10))
}

// SeekRealTime lets the calling process, which is in g, use real-time priority on a kernel that has budgets for that. It moves the process's
// share of the CPU up to the nearest group that has one, and changes no budget. Its use goes on being counted in the folder countedIn, if it was.
func (g Group) SeekRealTime(countedIn string) error {
	if !g.BudgetsRealTime() {
		return nil
	}
	for dir := g.Dirs[CPU]; ; dir = filepath.Dir(dir) {
		var budget int64
		if err := readNumbers(filepath.Join(dir, realTimeBudget), &budget); err != nil {
			return fmt.Errorf("neither %s nor a cgroup above it has a %s", g.Dirs[CPU], realTimeBudget)
		}
		switch {
		case budget == 0 && dir == countedIn:
			return fmt.Errorf("the node's parent cgroup, %s, has no %s", dir, realTimeBudget)
		case budget == 0:
		case dir == g.Dirs[CPU]:
			return nil
		default:
			return write(filepath.Join(dir, "cgroup.procs"), strconv.Itoa(os.Getpid()))
		}
	}
}
