//go:build linux

package linux

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

const (
	// stillMissing is how long a service that refaults is expected to go on at that pace. It gets that much room ahead.
	stillMissing = time.Second
	// staysHot is how long cache that was read back counts as hot, wherever the kernel lists it.
	staysHot = time.Minute
	// missed is how much a service reads back in that time, for all of its hot cache to be taken as needed.
	missed = 16 * grant.MiB
)

// workingSet works out what a service really uses. The kernel's active list alone won't do: a service whose pages are
// reclaimed before their second use has nothing on it.
type workingSet struct {
	used   grant.Bytes // What the machine's own reading counts of it.
	active grant.Bytes // Its active cache that is counted besides.
	cache  hotCache    // What it counts of the cache that it is charged for.
	dirty  grant.Bytes // The part of used that is file cache.
	// borrowed is the cache that is counted besides, though another cgroup is charged for it.
	borrowed borrowing
	// droppable is the part of its count that the kernel could drop, with no sign that the service would miss it.
	droppable grant.Bytes

	at                mono.Time
	refaulted, fresh  grant.Bytes // The counter then, and its last rise.
	missing, readBack float64     // Sums of its refaults, which fade over stillMissing and staysHot.
}

func (w *workingSet) refaulting() bool { return w.missing >= float64(grant.MiB) }

func (w *workingSet) missesCache() bool { return w.readBack >= float64(missed) }

// count takes a reading, and returns [host.Service.Memory].
func (w *workingSet) count(now mono.Time, u *cgroup.Usage, request grant.Bytes) grant.Bytes {
	if w.at != 0 {
		w.fresh = max(0, u.Refaulted-w.refaulted)
		fresh, span := float64(w.fresh), float64(now.Sub(w.at))
		w.missing = w.missing*math.Exp(-span/float64(stillMissing)) + fresh
		w.readBack = min(w.readBack*math.Exp(-span/float64(staysHot))+fresh, float64(request))
	}
	w.at, w.refaulted = now, u.Refaulted
	used := u.Used - namesIn(u)
	with := func(used, hot grant.Bytes) grant.Bytes {
		wanted := max(used+min(u.Clean, hot+grant.Bytes(w.readBack))+grant.Bytes(w.missing), min(u.Charged, u.Low)) + u.Swapped
		// The kernel gives up nothing under memory.min, whatever was requested.
		return max(used, min(u.Charged, u.Min), min(wanted, request))
	}
	memory := with(used, max(u.ActiveCache, u.Mapped))
	w.used, w.dirty, w.active, w.droppable = used, u.Dirty, min(u.ActiveCache, memory-used), 0
	w.cache = hotCache{clean: min(u.Clean, memory-used), active: w.active, mapped: min(u.AllMapped, memory)}
	if !w.missesCache() {
		w.droppable = memory - with(used-u.Dirty, u.Mapped)
	}
	return memory
}
