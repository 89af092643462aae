package planner

import (
	"cmp"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

const (
	// shortWithin is how soon memory must be about to run out for victims to be hurried: by a look that is a step late.
	shortWithin = 2 * host.Step
	// fitAtLatest is how long hurried victims may take to make allocations fit.
	fitAtLatest = 1850 * time.Millisecond
	// unseenUnfit is how long allocations are taken not to have fitted, before a first sample in which they don't.
	unseenUnfit = 800 * time.Millisecond
	// roundTime is the most seconds of teardown in one round at the brink.
	roundTime = 1.8
)

// free is the memory that nobody holds.
func (r *reclaim) free() grant.Bytes { return r.idle - r.sample.BatchMemory }

// stalled reports whether the services are out of memory, or as good as.
func (r *reclaim) stalled() bool { return r.free() < r.reserve/16 }

// short reports whether the services are about to run out of memory, because victims have too few cores.
func (r *reclaim) short() bool {
	losing := grant.Bytes(r.guard.growth) - freed(r.guard.teardown.cores())
	return r.stalled() || losing > 0 && r.free()-grant.Bytes(float64(losing)*shortWithin.Seconds()) < r.reserve/4
}

// hurry reports whether victims must take the services' cores. That costs the services a bad step, and then as much
// queued work as the victims' CPU. A stall would queue the work of the whole machine.
func (r *reclaim) hurry() bool {
	count, _ := r.d.queue(r.containers)
	return count > 0 && r.stalled() || count > r.guard.teardown.cores() && (r.short() || r.late(count))
}

// late reports whether this is the last step at which so many victims can be hurried, for allocations to fit in time.
func (r *reclaim) late(count float64) bool {
	g := r.guard
	if g.fittedAt == r.sample.At {
		return false
	}
	left := fitAtLatest - r.sample.At.Sub(cmp.Or(g.fittedAt, g.firstAt.Add(-unseenUnfit)))
	slack := max(0, r.idle-min(g.wanted, grant.Bytes(g.sustained*max(0, left).Seconds()))-r.live)
	staying := func(coresEach float64, span time.Duration) grant.Bytes {
		const nearerTruth = 1.1 // The margin in freeRate would hurry victims that are on time.
		return total(r.containers, func(k *host.Container) grant.Resources {
			if r.d.going(k) && k.Memory > freed(nearerTruth*coresEach*span.Seconds()) {
				return k.Request
			}
			return grant.Resources{}
		}).Memory
	}
	return staying(g.teardown.cores()/count, left) > slack && staying(1, left-host.Step) > slack
}

// round adds to a step's kills on a machine at the brink. There the services miss their targets while any victim is
// dying, so one after another would make a spell with no end. It takes enough for them to rest before the next.
func (r *reclaim) round() {
	g := r.guard
	flow := float64(freed(g.teardown.cores()))
	lasts := (restFor + host.Step).Seconds() / max(0.1, 1-g.growth/flow)
	need := r.live - (r.idle - r.likely(r.reserve+grant.Bytes(g.growth*(lasts+lookAhead.Seconds()))))
	_, going := r.d.queue(r.containers)
	most := grant.Bytes(roundTime*flow) - going
	victims := Victims(r.containers, grant.Resources{Memory: need}, r.liveIf(func(k *host.Container) bool { return k.Memory <= most }))
	for n, i := range victims {
		if most -= r.containers[i].Memory; most < 0 {
			victims = victims[:n]
			break
		}
	}
	r.evict(victims)
}
