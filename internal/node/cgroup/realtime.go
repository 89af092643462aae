//go:build linux

package cgroup

import (
	"errors"
	"io/fs"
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
