//go:build linux

package linux

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// namesIn returns the part of a reading's Used that is taken for the kernel's names and inodes of files. cgroup v2 and the machine
// leave those out by themselves, but v1 has only the sum of the kernel's memory. If a service's is pipes instead, the machine's
// own reading still has it, and it counts with everything else.
func namesIn(u *cgroup.Usage) grant.Bytes {
	const forAPageTable, forProcesses = 128, 8 * grant.MiB // The first is bytes of memory for each of the kernel's, at the least.
	return min(max(0, u.Kernel-u.Anonymous/forAPageTable-forProcesses), max(0, u.Used-u.Anonymous-u.Dirty))
}

// namesBeside is namesIn for all of a node but batch.
func namesBeside(node, batch *cgroup.Usage) grant.Bytes {
	return namesIn(&cgroup.Usage{
		Kernel: node.Kernel - batch.Kernel, Used: node.Used - batch.Used,
		Anonymous: max(0, node.Anonymous-batch.Anonymous), Dirty: max(0, node.Dirty-batch.Dirty),
	})
}

// droppable keeps file cache from costing a container its life. Dirty pages count as used, and so does a service's cache that was
// read twice, so that neither is lent. But a backup, or batch's own reading of a service's files, makes any amount of those, and
// the kernel can drop them. So they count only as far as the containers leave room. A service that then misses its cache reads it
// back, and that counts in full.
type droppable struct {
	counted grant.Bytes
	at      mono.Time // Zero before the first sample, in which all counts.
}

const (
	// keptFree is the part of a node, beside the containers' requests, that such cache never takes. It is more than the reserve.
	keptFree = 8
	// takenASecond is the part of a node that it takes in a second. Any faster, it would look like a service that grows.
	takenASecond = 100
)

// excuse takes what does not count out of a sample. claim is what the containers may come to hold.
func (d *droppable) excuse(s *host.Sample, claim grant.Bytes, services []*service, t *totals) {
	var all grant.Bytes
	others := t.node.Dirty - t.batch.Dirty
	room := s.Capacity.Memory - s.Capacity.Memory/keptFree - s.MemoryFloor - s.OtherMemory - claim
	for i, v := range services {
		all, others, room = all+v.working.droppable, others-v.working.dirty, room-s.Services[i].Memory
	}
	others = min(max(0, others), s.OtherMemory)
	all += others

	rise := min(max(0, room+all-d.counted), grant.Bytes(float64(s.Capacity.Memory/takenASecond)*s.At.Sub(d.at).Seconds()))
	if claim == 0 || d.at == 0 {
		rise = all
	}
	d.counted, d.at = min(all, d.counted+rise), s.At
	if d.counted == all {
		return
	}
	excused := 1 - float64(d.counted)/float64(all)
	s.OtherMemory -= grant.Bytes(excused * float64(others))
	for i, v := range services {
		s.Services[i].Memory -= grant.Bytes(excused * float64(v.working.droppable))
	}
}
