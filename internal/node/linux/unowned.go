//go:build linux

package linux

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// statsLag is how old the kernel may leave batch's figures. For that long, batch's new cache can pass for another's.
	statsLag = 2 * time.Second
	// easedOver is how borrowed cache rises: by the rest of the way over this time. The pages were there already, so the rise must not pass
	// for growth. At this pace, no forecast over the time of a restore goes past the true amount.
	easedOver = 2 * time.Second
)

// hotCache is some clean file cache, and the parts of it that may be in use.
type hotCache struct{ clean, active, mapped grant.Bytes }

func (c hotCache) less(o hotCache) hotCache {
	return hotCache{max(0, c.clean-o.clean), max(0, c.active-o.active), max(0, c.mapped-o.mapped)}
}

func (c hotCache) least(o hotCache) hotCache {
	return hotCache{min(c.clean, o.clean), min(c.active, o.active), min(c.mapped, o.mapped)}
}

// borrowing is the cache that counts for a service, though it is not charged for it.
type borrowing struct{ mapped, mappedBesides, read grant.Bytes }

func (l borrowing) cache() hotCache {
	mapped := l.mapped + l.mappedBesides
	return hotCache{clean: mapped + l.read, active: l.read, mapped: mapped}
}

// unownedCache counts the hot file cache that neither batch nor a service counts by its own charge. The kernel charges a page to
// the cgroup that first brought it in, such as a service's last instance, a deployment's job or containerd, and never says who
// uses it now. So it goes to the services, as far as each has mapped or read as much, and its request has room.
type unownedCache struct {
	older, newer hotCache  // The least outside batch, over two spans of statsLag,
	since        mono.Time // of which the newer began then.
	at           mono.Time
}

// outsideBatch returns the cache that has been charged outside batch throughout the last statsLag.
func (u *unownedCache) outsideBatch(t *totals) hotCache {
	is := hotCache{t.node.Clean, t.node.ActiveCache, t.node.AllMapped}.less(hotCache{t.batch.Clean, t.batch.ActiveCache, t.batch.AllMapped})
	switch age := t.at.Sub(u.since); {
	case u.since == 0 || t.at.Sub(u.at) > findingsLast: // A keeper looks only while the agent is away.
		u.older, u.newer, u.since = is, is, t.at
	case age >= statsLag:
		u.older, u.newer, u.since = u.newer, is, t.at
	}
	u.newer = u.newer.least(is)
	return u.older.least(u.newer)
}

// share adds to the memory of the services that have just been counted. activeCounts says that all active cache is in the floor.
func (u *unownedCache) share(t *totals, services []*service, activeCounts bool) {
	left, eased, first := u.outsideBatch(t), 1.0, u.at == 0
	if !first {
		eased -= math.Exp(-float64(t.at.Sub(u.at)) / float64(easedOver))
	}
	u.at = t.at
	ease := func(was, is grant.Bytes) grant.Bytes { return min(is, was+grant.Bytes(eased*float64(is-was))) }
	for _, s := range services {
		if s.meter != nil {
			left = left.less(s.working.cache)
		} else if s.lingers(t.at) {
			left = left.less(s.working.cache).less(s.working.borrowed.cache())
		}
	}
	room := func(s *service) grant.Bytes { return max(0, s.Request.Memory-s.reading.Memory) }
	takeMapped := func(s *service, amount grant.Bytes) {
		// No counter tells whether these pages are among the active ones. As for its own cache, they are taken to be.
		active := min(amount, left.active)
		left = left.less(hotCache{clean: amount, active: active, mapped: amount})
		s.reading.Memory, s.working.active = s.reading.Memory+amount, s.working.active+active
	}
	// What one process has mapped, beyond its service's own charge, is known to be the service's, and so goes first.
	divide(min(left.clean, left.mapped), services,
		func(s *service) grant.Bytes { return min(room(s), max(0, s.processes.mapped-s.usage.Mapped)) },
		func(s *service, part grant.Bytes) {
			s.working.borrowed.mapped = ease(s.working.borrowed.mapped, part)
			takeMapped(s, s.working.borrowed.mapped)
		})
	// The rest may be any program's, or mapped by batch, and so is droppable. All that is droppable counts in a first sample.
	// This must not, or a new agent would kill for it.
	if first {
		left = hotCache{}
	}
	divide(min(left.clean, left.mapped), services,
		func(s *service) grant.Bytes {
			return min(room(s), max(0, s.processes.mappedBesides-max(0, s.usage.Mapped-s.processes.mapped)))
		},
		func(s *service, part grant.Bytes) {
			w := &s.working
			w.borrowed.mappedBesides = ease(w.borrowed.mappedBesides, part)
			if takeMapped(s, w.borrowed.mappedBesides); !w.missesCache() {
				w.droppable += w.borrowed.mappedBesides
			}
		})
	if activeCounts {
		left.active = 0
	}
	divide(min(left.clean, left.active), services,
		func(s *service) grant.Bytes { return min(room(s), s.processes.read) },
		func(s *service, part grant.Bytes) {
			w := &s.working
			w.borrowed.read = ease(w.borrowed.read, part)
			if s.reading.Memory += w.borrowed.read; !w.missesCache() {
				w.droppable += w.borrowed.read
			}
		})
}

// divide gives each service that can be read what it may be using, or the same share of that if there is less in all.
func divide(all grant.Bytes, services []*service, most func(*service) grant.Bytes, give func(*service, grant.Bytes)) {
	var sum float64
	for _, s := range services {
		if s.meter != nil {
			sum += float64(most(s))
		}
	}
	for _, s := range services {
		if s.meter != nil {
			give(s, grant.Bytes(float64(most(s))*min(sum, float64(all))/max(1, sum)))
		}
	}
}
