package planner

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// load is an amount of CPU in cores, and of memory in GiB.
type load struct{ cpu, memory float64 }

func loadOf(r grant.Resources) load { return load{r.CPU.Cores(), r.Memory.GiB()} }

func (l load) resources() grant.Resources {
	return grant.Resources{CPU: milli(l.cpu), Memory: bytes(l.memory)}
}

func (l load) max(o load) load { return load{max(l.cpu, o.cpu), max(l.memory, o.memory)} }

func milli(cores float64) grant.MilliCPU { return grant.MilliCPU(max(0, cores) * float64(grant.Core)) }

func bytes(gib float64) grant.Bytes { return grant.Bytes(max(0, gib) * float64(grant.GiB)) }

// fill returns the share of whole that part fills, at most 1.
func fill(part, whole float64) float64 {
	if part >= whole {
		return 1
	}
	return part / whole
}

// grain returns the largest power of two that is no more than size.
func grain(size float64) float64 {
	_, exp := math.Frexp(size)
	return math.Ldexp(1, exp-1)
}

func floorTo(v, step float64) float64 { return max(0, math.Floor(v/step)*step) }

// batch is what the containers that are not yet dying add up to.
type batch struct {
	held     load
	paused   float64       // The cores of held that are waiting for memory.
	unwanted float64       // Those that running containers have no threads for.
	dying    float64       // The cores that the others take until their memory is back.
	victims  bool          // Some of those were killed.
	size     load          // Of the container that a core or a GiB typically belongs to.
	age      time.Duration // Their mean age, by CPU: about what a kill loses, and about how long they have left.
}

func sum(now mono.Time, containers []host.Container) (b batch) {
	var age float64
	for i := range containers {
		if k := &containers[i]; k.Phase < host.Dying {
			r := loadOf(k.Request)
			b.held = load{b.held.cpu + r.cpu, b.held.memory + r.memory}
			b.size = load{b.size.cpu + r.cpu*r.cpu, b.size.memory + r.memory*r.memory}
			if k.Paused {
				b.paused += r.cpu
			} else {
				b.unwanted += k.Unwanted.Cores()
			}
			age += r.cpu * float64(now.Sub(k.Started))
		} else if k.Phase == host.Dying {
			b.dying += busyShare(k)
			b.victims = b.victims || k.End.Reason.Kill()
		}
	}
	if b.held.cpu > 0 && b.held.memory > 0 {
		b.size, b.age = load{b.size.cpu / b.held.cpu, b.size.memory / b.held.memory}, time.Duration(age/b.held.cpu)
	}
	return b
}
