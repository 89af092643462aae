package main

import (
	"time"

	"sublet.example/sublet/grant"
)

// phase is something that each node goes through once. end is false for a node that had no part in it.
type phase struct {
	name string
	end  func(*node) (time.Duration, bool)
}

func (r *record) phases() (all []phase) {
	for _, resource := range []struct {
		name string
		of   func(grant.Resources) float64
	}{
		{"CPU", func(r grant.Resources) float64 { return float64(r.CPU) }},
		{"memory", func(r grant.Resources) float64 { return float64(r.Memory) }},
	} {
		changed := func(s series) (time.Duration, bool) { return s.changed(r.window, resource.of, r.capacity) }
		all = append(all,
			phase{resource.name + " idle", func(n *node) (time.Duration, bool) { return changed(n.idle) }},
			phase{resource.name + " offered", func(n *node) (time.Duration, bool) { return changed(n.offer) }},
			phase{resource.name + " held by the scheduler", func(n *node) (time.Duration, bool) { return changed(n.held) }},
			phase{resource.name + " used by batch", func(n *node) (time.Duration, bool) { return changed(n.used) }},
		)
	}
	return append(all,
		lastKill("kills sent", func(k kill) time.Duration { return k.died }),
		lastKill("kills gone", func(k kill) time.Duration { return k.gone }),
		lastKill("kills seen", r.seen),
		lastKill("kills placed again", r.again),
	)
}

// lastKill is a phase that ends when all of a node's kills have reached some point.
func lastKill(name string, reached func(kill) time.Duration) phase {
	return phase{name, func(n *node) (last time.Duration, some bool) {
		for _, k := range n.kills {
			last = max(last, reached(k))
		}
		return last, len(n.kills) > 0
	}}
}

// leg is one stretch of a request's way.
type leg struct {
	name  string
	times []time.Duration
}

// add leaves out a request that never began the leg, and keeps one that never ended it.
func (l *leg) add(from, to time.Duration) {
	if to == never && from != never {
		l.times = append(l.times, never)
	} else if from != never {
		l.times = append(l.times, to-from)
	}
}

func (r *record) legs() []leg {
	fall := leg{name: "fall: reported to held"}
	gone, seen, again := leg{name: "kill: sent to gone"}, leg{name: "kill: gone to seen"}, leg{name: "kill: seen to placed again"}
	down, up := leg{name: "start: requested to ordered"}, leg{name: "start: ordered to acknowledged"}
	for _, n := range r.nodes {
		for i, offer := range n.offer {
			if r.has(offer.at) && i > 0 && !n.offer[i-1].Fits(offer.Resources) {
				if held := n.caughtUp(i); held > offer.at {
					fall.add(offer.at, held)
				}
			}
		}
		for _, k := range n.kills {
			gone.add(k.died, k.gone)
			seen.add(k.gone, r.seen(k))
			again.add(r.seen(k), r.again(k))
		}
		for id, ordered := range n.orders {
			if a := r.attempts[id]; a != nil && a.acknowledged != never {
				down.add(a.requested, ordered)
				up.add(ordered, a.acknowledged)
			}
		}
	}
	return []leg{fall, gone, seen, again, down, up}
}

// caughtUp returns when the scheduler first held no more than offer i. It may skip that for a later, larger one, which then counts.
func (n *node) caughtUp(i int) time.Duration {
	at := never
	for ; i < len(n.offer) && n.offer[i].at < at; i++ {
		at = min(at, n.held.first(n.offer[i].at, func(held grant.Resources) bool { return held.Fits(n.offer[i].Resources) }))
	}
	return at
}
