//go:build linux

package usher

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"sublet.example/sublet/internal/node/host"
)

// A seat is a CPU's place in the machine.
type seat struct {
	cpu   int
	first int // Of its hall.
	twin  int
	core  int // How many of the node's CPUs share its core.
}

// seats reads where each CPU is from a folder like /sys/devices/system/cpu. cpus is sorted.
func seats(sys fs.FS, cpus []int) ([]seat, error) {
	type hallKey struct {
		cache, node string
		word        int
	}
	firsts, cores, all := map[hallKey]int{}, map[string][]int{}, make([]seat, len(cpus))
	for i, cpu := range cpus {
		dir := fmt.Sprintf("cpu%d", cpu)
		caches, _ := fs.Glob(sys, dir+"/cache/index*/shared_cpu_list") // The last is the largest.
		nodes, _ := fs.Glob(sys, dir+"/node*")
		shared := dir + "/topology/package_cpus_list"
		if len(caches) > 0 {
			shared = caches[len(caches)-1]
		}
		cache, err := fs.ReadFile(sys, shared)
		if err != nil {
			return nil, err
		}
		core, err := fs.ReadFile(sys, dir+"/topology/core_cpus_list")
		if err != nil {
			return nil, err
		}
		key := hallKey{string(cache), path.Base(strings.Join(nodes, "")), cpu / hallSize}
		if _, ok := firsts[key]; !ok {
			firsts[key] = cpu
		}
		all[i] = seat{cpu: cpu, first: firsts[key], twin: cpu}
		cores[string(core)] = append(cores[string(core)], i)
	}
	for _, threads := range cores {
		for n, i := range threads {
			all[i].twin, all[i].core = cpus[threads[(n+1)%len(threads)]], len(threads)
		}
	}
	return all, nil
}

func machine() fs.FS { return os.DirFS("/sys/devices/system/cpu") }

// Safe returns the most that has been shown safe on such CPUs, and why that is not more.
func Safe(cpus []int) (moves host.Ushering, why string) {
	return safe(machine(), slices.Sorted(slices.Values(cpus)))
}

func safe(sys fs.FS, cpus []int) (moves host.Ushering, why string) {
	all, err := seats(sys, cpus)
	switch {
	case err != nil:
		return host.MovesNothing, "the CPUs' layout can't be read: " + err.Error()
	case len(all) < 2:
		return host.MovesNothing, "the node has one CPU"
	case slices.ContainsFunc(all, func(s seat) bool { return s.core > 2 }):
		return host.MovesNothing, "the node's cores have over two threads each, where a move can't be aimed"
	case slices.ContainsFunc(all, func(s seat) bool { return s.core > 1 }):
		return host.MovesBatch, "moving services has not been measured on hyperthreads"
	case slices.ContainsFunc(all, func(s seat) bool { return s.first != all[0].first }):
		return host.MovesBatch, "moving services has not been measured on over 64 CPUs, or on several caches or NUMA nodes"
	}
	return host.MovesAll, ""
}
