package agent

import (
	"cmp"
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/service"
	"sublet.example/sublet/mono"
)

// record is what a node knows of one service's surges. Its replicas there share it.
type record struct {
	service.Record
	// These are the CPU time that they have used and requested, since loads were last taken.
	used, requested float64
	// believed says that a broker has sent it, with all that the other replicas have shown over a day.
	believed bool
}

// mark is a replica's memory, at least about a step ago. Wake-ups come closer together than a rate can be taken over.
type mark struct {
	at     mono.Time
	memory grant.Bytes
}

// learn adds a reading to the replica's record. Its counters are still those of the last one.
func (k *replica) learn(v *host.Service, last, now mono.Time) {
	r, cores := k.record, max(1, k.request.CPU.Cores())
	if k.since <= last {
		r.used, r.requested = r.used+max(0, v.CPU-k.cpu).Seconds(), r.requested+cores*now.Sub(last).Seconds()
	}
	if span := now.Sub(k.mark.at); span >= host.Step*3/4 {
		if k.mark.at != 0 {
			r.Growth = max(r.Growth, float64(v.Memory-k.mark.memory)/span.Seconds()/cores)
		}
		k.mark = mark{now, v.Memory}
	}
}

// watch takes the loads, and lets the records fade, once a second.
func (r *roster) watch(now mono.Time) {
	span := now.Sub(cmp.Or(r.watchedAt, now))
	if r.watchedAt != 0 && span < time.Second {
		return
	}
	r.watchedAt = now
	for _, own := range r.records {
		own.Record = own.After(span)
		if own.requested >= 0.5 { // A replica that has only just come says little.
			own.Load = max(own.Load, own.used/own.requested)
		}
		own.Watched, own.Away, own.used, own.requested = own.Watched+min(span, 2*time.Second), 0, 0, 0
	}
}

// worstSurge returns the surge that the node must be ready for, given the one that its pool states. Zero means any.
//
// A service that surges past what is expected of it slows its neighbours too. So one service that has no worst surge, of its own or
// from its pool, keeps its whole node ready for any.
func (r *roster) worstSurge(pool grant.Surge, s *host.Sample) grant.Surge {
	if !r.statesSurge {
		return pool
	}
	worst := reclaim.AnySurge
	var cores, load, growth float64
	add := func(k *replica) bool {
		own := k.request.CPU.Cores()
		busy, rate := worst.Load*own, worst.Growth*max(1, own)
		switch surge := k.terms.Surge; {
		case surge.Kind == service.Given:
			busy, rate = float64(surge.CPUPercent)/100*own, float64(surge.Growth)*max(1, own)
		case surge.Kind == service.Learned && k.record.believed:
			busy, rate = k.record.Worst(own)
		case surge.Kind == service.Learned:
		case surge.Kind == 0 && pool != grant.Surge{}:
			busy, rate = float64(pool.CPUPercent)/100*own, float64(pool.Growth)*own
		default:
			return false
		}
		cores, load, growth = cores+own, load+busy, growth+rate
		return true
	}
	known := s.Unannounced.IsZero() || add(&replica{identity: identity{request: s.Unannounced}})
	for i := range r.replicas {
		known = known && add(&r.replicas[i])
	}
	if !known || cores == 0 {
		return grant.Surge{}
	}
	growth /= max(1, min(cores, s.Capacity.CPU.Cores()))
	if growth >= worst.Growth {
		return grant.Surge{}
	}
	return grant.Surge{CPUPercent: int64(math.Ceil(100*min(worst.Load, load/cores) - 1e-7)), Growth: grant.Bytes(growth)}
}

// sharing returns the terms that the node's rule goes by.
func (c *Core) sharing() grant.Sharing {
	terms := c.terms.Sharing
	if c.terms.Version != (grant.Version{}) {
		terms.Surge = c.services.worstSurge(terms.Surge, &c.sample)
	} else if c.services.joined { // These are the last agent's terms, which were for the services that it had.
		terms.Surge = grant.Surge{}
	}
	return terms
}
