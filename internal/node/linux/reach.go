//go:build linux

package linux

import (
	"cmp"
	"fmt"
	"math"
	"slices"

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
// cores, and the memory nodes that a service is bound to.
func findReach(s Scope, services []Found) (r reach, err error) {
	if r.allCPUs, err = s.cpus(); err != nil {
		return r, err
	}
	isolated, err := cgroup.IsolatedCPUs()
	if r.cpus = r.allCPUs.Without(isolated); len(r.cpus) == 0 && s.confined() { // The node was made of them on purpose.
		r.cpus = r.allCPUs
	}
	taken, takenErr := cgroup.WholeCores(r.findOwn(s, services))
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

// findOwn returns the CPUs that services have to themselves, and notes them in each. That is a cpuset which is no larger than its
// service's request, and which no other service is pinned to. The kubelet pins all other pods to one shared pool, which is lent.
func (r *reach) findOwn(s Scope, services []Found) (taken cgroup.Set) {
	pinned, users := make([][]cgroup.Set, len(services)), map[int]int{}
	for i, v := range services {
		if v.Cgroup != "" {
			pinned[i] = s.Parent.Child(v.Cgroup).Pinned(cgroup.CPUs, r.cpus)
		}
		for _, cpu := range union(pinned[i]) {
			users[cpu]++
		}
	}
	for i, v := range services {
		var own cgroup.Set
		for _, set := range pinned[i] {
			if len(set) <= int(math.Ceil(v.Request.CPU.Cores())) && !slices.ContainsFunc(set, func(cpu int) bool { return users[cpu] > 1 }) {
				own = own.With(set)
			}
		}
		services[i].own, taken = cores(own), taken.With(own)
	}
	return taken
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
			group := s.Parent.Child(v.Cgroup)
			r.mems = r.mems.Without(union(group.Pinned(cgroup.Mems, r.allMems)))
			if bound := group.BoundByPolicy(); len(r.allMems.Without(bound)) > 0 {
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

// WhyClosed says why a node with these services has nothing to lend, if that is so.
func WhyClosed(s Scope, services []Found) (string, error) {
	r, err := findReach(s, services)
	return r.closed(), err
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
