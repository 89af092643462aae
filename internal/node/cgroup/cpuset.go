//go:build linux

package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Set is some CPUs or some memory nodes, by rising number.
type Set []int

// ParseCPUs reads a rising list of CPUs as the kernel writes it, such as "0-3,8".
func ParseCPUs(list string) (Set, error) {
	var cpus Set
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, badFirst := strconv.ParseUint(from, 10, 13)
		last, badLast := strconv.ParseUint(to, 10, 13)
		if badFirst != nil || badLast != nil || last < first || len(cpus) > 0 && int(first) <= cpus[len(cpus)-1] {
			return nil, fmt.Errorf("%.60q is not a rising list of CPUs, such as 0-3,8", list)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, int(cpu))
		}
	}
	return cpus, nil
}

// readSet returns an empty set for a file that is empty or missing.
func readSet(path string) (Set, error) {
	list, err := readText(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && list == "" {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ParseCPUs(list)
}

// String returns the list as the kernel writes it.
func (s Set) String() string {
	var parts []string
	for i := 0; i < len(s); i++ {
		part := strconv.Itoa(s[i])
		first := i
		for i+1 < len(s) && s[i+1] == s[i]+1 {
			i++
		}
		if i > first {
			part += "-" + strconv.Itoa(s[i])
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ",")
}

// Has reports whether n is in s.
func (s Set) Has(n int) bool {
	_, found := slices.BinarySearch(s, n)
	return found
}

// With returns the union.
func (s Set) With(o Set) Set {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s, o))))
}

// Without returns what s has and o has not.
func (s Set) Without(o Set) Set { return slices.DeleteFunc(slices.Clone(s), o.Has) }

// Within returns what both have.
func (s Set) Within(o Set) Set { return s.Without(s.Without(o)) }

const (
	cpuFolder  = "/sys/devices/system/cpu"
	nodeFolder = "/sys/devices/system/node"
)

// OnlineCPUs returns the machine's CPUs.
func OnlineCPUs() (Set, error) {
	list, err := readText(cpuFolder + "/online")
	if err != nil {
		return nil, err
	}
	return ParseCPUs(list)
}

// PresentCPUs returns the machine's CPUs, online or not.
func PresentCPUs() (Set, error) { return readSet(cpuFolder + "/present") }

// IsolatedCPUs returns those that isolcpus= keeps from the scheduler.
func IsolatedCPUs() (Set, error) { return readSet(cpuFolder + "/isolated") }

// WholeCores returns some CPUs, and the other hardware threads of their cores.
func WholeCores(cpus Set) (Set, error) {
	whole := cpus
	for _, cpu := range cpus {
		siblings, err := readSet(fmt.Sprintf("%s/cpu%d/topology/thread_siblings_list", cpuFolder, cpu))
		if err != nil {
			return nil, err
		}
		whole = whole.With(siblings)
	}
	return whole, nil
}

// MemoryNodes returns the machine's NUMA nodes that have memory. A kernel without NUMA has none.
func MemoryNodes() (Set, error) { return readSet(nodeFolder + "/has_memory") }

// Resource is one of the two things that a cpuset holds.
type Resource string

// The resources, as their files name them.
const (
	CPUs Resource = "cpus"
	Mems Resource = "mems"
)

// Effective returns what g can use now. It is empty if g has no cpuset, which leaves it its parent's.
func (g Group) Effective(r Resource) (Set, error) {
	if _, ok := g.Dirs[CPUSet]; !ok {
		return nil, nil
	}
	return readSet(g.path(CPUSet, "cpuset.effective_"+string(r), "cpuset."+string(r)+".effective"))
}

// Pinned returns the cpusets of g and of the groups directly beneath it, such as a pod's containers, that leave out some of all.
func (g Group) Pinned(r Resource, all Set) (sets []Set) {
	own, _ := g.Effective(r) // A group that is gone holds nothing.
	if len(own) == 0 {
		return nil
	} else if len(all.Without(own)) > 0 {
		return []Set{own}
	}
	for _, name := range children(g.Dirs[CPUSet]) {
		if set, _ := g.Only(CPUSet).Child(name).Effective(r); len(set) > 0 && len(all.Without(set)) > 0 {
			sets = append(sets, set)
		}
	}
	return sets
}

// Confine holds g to a part of all that its parent has. Taking memory nodes away moves g's pages, which can take seconds.
func (g Group) Confine(r Resource, to, all Set) error {
	dir, ok := g.Dirs[CPUSet]
	if !ok {
		return nil // Without the controller, no service has a cpuset either.
	}
	want, path := to.String(), filepath.Join(dir, "cpuset."+string(r))
	if g.V2 && slices.Equal(to, all) {
		// Naming them all would keep a sibling from making some of them a partition. The kernel refuses to empty the list of a
		// group that has processes, and the next call tries again.
		if own, _ := readText(path); own == "" || write(path, "\n") == nil {
			return nil
		}
	}
	own, err := readText(path)
	if g.V2 && errors.Is(err, fs.ErrNotExist) { // systemd turns the controller on only for a unit that needs it, and off again at a reload.
		err = g.Child("..").Delegate(CPUSet)
	}
	if err != nil || own == want {
		return err
	}
	if r == Mems {
		if err := writeIfThere(filepath.Join(dir, "cpuset.memory_migrate"), "1"); err != nil { // On v2 it is always on.
			return err
		}
	}
	return write(path, want)
}
