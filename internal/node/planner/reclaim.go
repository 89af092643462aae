package planner

import (
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// reclaim is one step's choice of victims for memory. It has two things to keep: room for the services' pages, and a
// moment in every 2 s at which the allocations fit beside them. A victim's request stays allocated until its last page
// is free, so under steady growth one overlaps the next, and that moment never comes by itself.
type reclaim struct {
	guard      *memoryGuard
	sample     *host.Sample
	containers []host.Container
	d          *Decision

	idle, reserve grant.Bytes
	room          grant.Bytes // What batch must be down to.
	holdings                  // As of the last eviction.
}

// run makes the kills that are due, then begins to bring batch down to early. It reports whether to hurry the victims.
func (r *reclaim) run(early grant.Bytes) (hurry bool) {
	if live := r.live; live > 0 {
		r.forestall()
		r.refit()
		if r.short() {
			r.makeRoom(r.room, r.evict)
		}
		r.makeRoom(r.room, r.evictInTurn)
		r.makeRoom(early, r.evictInTurn)
		if r.live < live && r.guard.teardown.brink {
			r.round()
		}
	}
	return r.hurry()
}

// likely returns how much of a foreseen growth to act on. Services usually stop at their requests, or short of them.
// Where they grow slowly, a kill at the wake-up makes up for counting on that.
func (r *reclaim) likely(growth grant.Bytes) grant.Bytes {
	switch g := r.guard; {
	case !g.bounded:
		return growth
	case g.growth < slowGrowth:
		return min(growth, max(0, g.wanted-r.reserve))
	default:
		return min(growth, g.wanted+r.reserve)
	}
}

// idleAfter returns the memory that the services will leave after so long, and lookAhead more, at a rate of growth.
func (r *reclaim) idleAfter(span time.Duration, growth float64) grant.Bytes {
	return r.idle - r.likely(grant.Bytes(growth*(span+lookAhead).Seconds()))
}

// forestall evicts containers so large that one would still be dying at the deadline, if it were killed only once
// allocations no longer fit. Those that stay must fit by themselves for as long as that takes.
func (r *reclaim) forestall() {
	if r.guard.growth == 0 || KillTime(r.largest) <= mustFit {
		return
	}
	slow := r.liveIf(func(k *host.Container) bool { return KillTime(k.Request.Memory) > mustFit })
	room := max(0, r.idleAfter(KillTime(r.largest), r.guard.growth))
	r.evict(Victims(r.containers, grant.Resources{Memory: total(r.containers, slow).Memory - room}, slow))
}

// refit evicts what must die now, for allocations to fit again by the deadline. Each victim dies at its own last step,
// since the growth may end before a small one must.
func (r *reclaim) refit() {
	g := r.guard
	left := mustFit - r.sample.At.Sub(g.fittedAt)
	if g.sustained == 0 && left == mustFit || max(KillTime(r.largest), g.teardown.takes(r.allocated)) <= left {
		return
	}
	need := grant.Resources{Memory: r.live - r.idleAfter(max(0, left), g.sustained)}
	var going grant.Bytes
	for i := range r.containers {
		if k := &r.containers[i]; r.d.going(k) {
			if going += k.Memory; KillTime(k.Memory)-killLatency > max(0, left)+host.Step {
				need.Memory += k.Request.Memory // It will still be there.
			}
		}
	}
	inTime := r.liveIf(func(k *host.Container) bool { return KillTime(k.Request.Memory) <= left+host.Step })
	if total(r.containers, inTime).Memory < need.Memory {
		r.evict(Victims(r.containers, need, r.d.live))
		return
	}
	victims := Victims(r.containers, need, inTime)
	for _, i := range victims {
		going += r.containers[i].Memory
	}
	r.evict(slices.DeleteFunc(slices.Clone(victims), func(i int) bool { return KillTime(r.containers[i].Request.Memory) <= left }))
	if g.teardown.takes(going) > left { // They share too few cores for the others to wait.
		r.evictInTurn(slices.DeleteFunc(victims, func(i int) bool { return r.d.going(&r.containers[i]) }))
	}
}

// makeRoom evicts enough memory, and then enough victims at once to outrun the growth: each one frees only so fast.
func (r *reclaim) makeRoom(room grant.Bytes, evict func(victims []int)) {
	short, ahead := r.live+r.stuck-room, grant.Bytes(r.guard.growth*lookAhead.Seconds())
	if short <= 0 && short+r.flowing <= r.reserve {
		return
	}
	// One step's shortage alone would always take the smallest container, however much work it holds for its size.
	soon := short + max(0, r.flowing-r.reserve) + r.likely(r.reserve+2*ahead) - r.likely(r.reserve+ahead)
	likely := Victims(r.containers, grant.Resources{Memory: soon}, r.d.live)
	evict(r.cover(likely, short, r.sample.Capacity.Memory))
	if ahead > 0 {
		evict(r.cover(likely, r.live+r.stuck+r.flowing-room-r.reserve, soonFreed))
	}
}

// cover picks victims for a shortage, counting at most each for one. It takes the likely ones, if they are enough.
func (r *reclaim) cover(likely []int, short, each grant.Bytes) []int {
	counted := func(size Size) Size {
		return func(k *host.Container) grant.Resources { return grant.Resources{Memory: min(size(k).Memory, each)} }
	}
	size := counted(r.liveIf(func(k *host.Container) bool {
		return slices.ContainsFunc(likely, func(i int) bool { return k == &r.containers[i] })
	}))
	if total(r.containers, size).Memory < short {
		size = counted(r.d.live)
	}
	return Victims(r.containers, grant.Resources{Memory: short}, size)
}

// liveIf sizes the live containers that pass a test.
func (r *reclaim) liveIf(test func(*host.Container) bool) Size {
	return func(k *host.Container) grant.Resources {
		if !test(k) {
			return grant.Resources{}
		}
		return r.d.live(k)
	}
}

// evictInTurn evicts only as many as keep the victims' cores busy. The surge may be over before the others' turn.
func (r *reclaim) evictInTurn(victims []int) {
	if r.stuck == 0 {
		victims = paced(r.containers, victims, r.guard.teardown.cores(), r.d)
	}
	r.evict(victims)
}

func (r *reclaim) evict(victims []int) {
	if len(victims) == 0 {
		return
	}
	g, usable := r.guard, r.sample.Capacity.Memory-r.sample.MemoryFloor
	readings := fmt.Sprintf("services held %v of %v and grew %v/s, %s most; a reserve of %v left %v, and batch held %v",
		usable-r.idle, usable, grant.Bytes(g.growth), g.grower(r.sample), r.reserve, r.room, r.live+r.stuck)
	if safe := g.exposure.kept; safe < min(r.room, r.live) {
		readings += fmt.Sprintf(", of which %v could be given back in a surge", safe)
	}
	for _, i := range victims {
		r.d.evict(&r.containers[i], container.ReclaimedMemory, readings, 0)
	}
	r.holdings = g.holdings(r.sample.At, r.containers, r.d)
}
