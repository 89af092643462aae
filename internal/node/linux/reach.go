//go:build linux

package linux

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// reach is the CPUs and the memory nodes that batch may use now. The node's capacity is only those.
type reach struct {
	// allCPUs and allMems are what the node's parent group has. Only a machine with several memory nodes lists them.
	allCPUs, allMems cgroup.Set
	cpus, mems       cgroup.Set
}

// findReach leaves out what is offline or isolated, the CPUs that a service has to itself with the other threads of their
// cores, those that the kubelet keeps its pods off, and the memory nodes that a service is bound to.
func findReach(s Scope, services []Found) (r reach, err error) {
	if r.allCPUs, err = s.cpus(); err != nil {
		return r, err
	}
	isolated, err := cgroup.IsolatedCPUs()
	if r.cpus = r.allCPUs.Without(isolated); len(r.cpus) == 0 && s.confined() { // The node was made of them on purpose.
		r.cpus = r.allCPUs
	}
	pinned := r.findPinned(s, services)
	taken, takenErr := cgroup.WholeCores(findOwn(services, pinned))
	if pool := sharedPool(services, pinned); len(pool) > 0 {
		r.cpus = r.cpus.Within(pool)
	}
	r.cpus = r.cpus.Without(taken)
	return r, cmp.Or(err, takenErr, r.findMems(s, services))
}

// cpus returns the online CPUs of the node's parent group.
func (s Scope) cpus() (cgroup.Set, error) {
	cpus, err := cgroup.OnlineCPUs()
	effective, effectiveErr := s.Parent.Effective(cgroup.CPUs)
	if len(effective) > 0 {
		cpus = cpus.Within(effective)
	}
	if s.confined() && err == nil {
		var named cgroup.Set
		named, err = cgroup.ParseCPUs(s.CPUs)
		cpus = cpus.Within(named)
	}
	return cpus, cmp.Or(err, effectiveErr)
}

// findPinned returns each service's cpusets that leave out some of the CPUs, but not those of its inner services.
func (r *reach) findPinned(s Scope, services []Found) [][]cgroup.Set {
	pinned := make([][]cgroup.Set, len(services))
	for i, v := range services {
		if v.Cgroup != "" {
			pinned[i] = s.Parent.Child(v.Cgroup).Pinned(cgroup.CPUs, r.cpus)
		}
	}
	for i, v := range services {
		for _, in := range v.inner {
			pinned[i] = slices.DeleteFunc(pinned[i], func(set cgroup.Set) bool { return slices.Equal(set, union(pinned[in])) })
		}
	}
	return pinned
}

// findOwn returns the CPUs that services have to themselves, and notes them in each. That is a cpuset which is no larger than its
// service's request, and which no other service is pinned to.
func findOwn(services []Found, pinned [][]cgroup.Set) (taken cgroup.Set) {
	users := map[int]int{}
	for _, sets := range pinned {
		for _, cpu := range union(sets) {
			users[cpu]++
		}
	}
	for i, v := range services {
		var own cgroup.Set
		for _, set := range pinned[i] {
			if v.mayOwn(set) && !slices.ContainsFunc(set, func(cpu int) bool { return users[cpu] > 1 }) {
				own = own.With(set)
			}
		}
		services[i].own, taken = cores(own), taken.With(own)
	}
	return taken
}

func (f *Found) mayOwn(cpus cgroup.Set) bool {
	return len(cpus) <= int(math.Ceil(f.Request.CPU.Cores()))
}

var podRoot = regexp.MustCompile(`^(kubepods|(.+-)?kubepods\.slice)$`)

// IsPodRoot reports whether a cgroup's name is that of the kubelet's own tree.
func IsPodRoot(name string) bool { return podRoot.MatchString(name) }

// HoldsPods reports whether a cgroup's path or pattern leads into that tree.
func HoldsPods(pattern string) bool {
	return slices.ContainsFunc(strings.Split(pattern, "/"), IsPodRoot)
}

// sharedPool returns the CPUs that the kubelet holds its other pods to, if it does: the cpusets that are larger than their pods' requests.
// With strict-cpu-reservation those leave out the reserved CPUs, whose idle time would otherwise stand in for the pods' spare cores.
func sharedPool(services []Found, pinned [][]cgroup.Set) (pool cgroup.Set) {
	for i, v := range services {
		if sets := slices.DeleteFunc(slices.Clone(pinned[i]), v.mayOwn); len(sets) > 0 && HoldsPods(v.Cgroup) {
			pool = pool.With(union(sets))
		}
	}
	return pool
}

// findMems keeps batch off the memory nodes that a service is bound to. It could run short there while the machine shows room.
func (r *reach) findMems(s Scope, services []Found) error {
	all, err := cgroup.MemoryNodes()
	if len(all) < 2 {
		return err
	}
	effective, err := s.Parent.Effective(cgroup.Mems)
	if r.allMems = all; len(effective) > 0 {
		r.allMems = all.Within(effective)
	}
	r.mems = r.allMems
	for _, v := range services {
		if v.Cgroup != "" {
			r.mems = r.mems.Without(union(s.Parent.Child(v.Cgroup).Pinned(cgroup.Mems, r.allMems)))
			if bound := v.processes.bound; len(r.allMems.Without(bound)) > 0 {
				r.mems = r.mems.Without(bound)
			}
		}
	}
	return err
}

func union(sets []cgroup.Set) cgroup.Set { return cgroup.Set(nil).With(slices.Concat(sets...)) }

// counted returns the CPUs that the node's capacity and use are counted on. A node with none left is closed.
func (r *reach) counted() cgroup.Set {
	if len(r.cpus) == 0 {
		return r.allCPUs
	}
	return r.cpus
}

func cores(cpus cgroup.Set) grant.MilliCPU { return grant.MilliCPU(len(cpus)) * grant.Core }

// closed says why the node has nothing to lend, if that is so.
func (r *reach) closed() string {
	switch {
	case len(r.cpus) == 0:
		return fmt.Sprintf("each of the CPUs %v is isolated, or on a core that a service has to itself", r.allCPUs)
	case len(r.mems) == 0 && len(r.allMems) > 0:
		return fmt.Sprintf("a service is bound to each of the memory nodes %v", r.allMems)
	}
	return ""
}

// Confine holds a group to the CPUs and the memory nodes that batch may use now.
func (h *Host) Confine(g cgroup.Group) error {
	found, _ := h.finder.findings() // Old ones will do.
	return found.reach.confine(g)
}

// confine holds batch to the reach. A cpuset can't be empty, so a node with nothing left is closed instead.
func (r *reach) confine(batch cgroup.Group) (err error) {
	if len(r.cpus) > 0 {
		err = batch.Confine(cgroup.CPUs, r.cpus, r.allCPUs)
	}
	if len(r.mems) > 0 {
		err = cmp.Or(err, batch.Confine(cgroup.Mems, r.mems, r.allMems))
	}
	if err != nil {
		return fmt.Errorf("keeping batch off what services have to themselves: %w", err)
	}
	return nil
}
