//go:build linux

package judge

import (
	"math"
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

// widestTarget returns the largest target that the container can have been admitted under.
func (f *facts) widestTarget(s *story) record.Size {
	var widest record.Size
	for _, ask := range s.asks {
		if ask.is.Node == s.node && ask.at <= s.admitted+f.skew {
			widest = widest.Max(f.targets[s.node+" "+ask.is.Version])
		}
	}
	return widest
}

// withinTarget: of containers that ran together, one was admitted last, and then all of them had to fit its target.
// It can be any that was not known to be admitted before the newest was first asked for.
func withinTarget(f *facts, r *Result) {
	for node, admitted := range f.admitted {
		for _, s := range admitted {
			r.Cases++
			together := f.running(node, s.admitted, s.admitted+f.skew)
			if !slices.Contains(together, s) {
				// It was gone before it was known of, so only those that ran all the while are sure to have been beside it.
				latest := s.admitted
				if !s.lost() { // A lost node may admit it even after the report, or never.
					latest = min(latest, s.ended)
				}
				together = append(f.running(node, s.asked-f.skew, latest+f.skew), s)
			}
			var newest record.Time
			for _, other := range together {
				newest = max(newest, other.asked)
			}
			var target record.Size
			for _, other := range together {
				if other.admitted+f.skew >= newest {
					target = target.Max(f.widestTarget(other))
				}
			}
			if sum := requests(together); sum.Exceeds(target) {
				r.violate(s.admitted, "%s: with %s, %d containers asked for %v under a target of %v", node, s.id, len(together), sum, target)
			}
		}
	}
}

// withinAmount: a grant's amount covers its own sum, and the containers of that version or older that still run.
func withinAmount(f *facts, r *Result) {
	for node, sightings := range f.grants {
		for _, g := range sightings {
			running := slices.DeleteFunc(f.running(node, g.at, g.at+f.skew), func(s *story) bool {
				return slices.ContainsFunc(s.asks, func(ask timed[record.Ask]) bool {
					return ask.is.Node == node && ask.at <= s.admitted+f.skew && record.Older(g.Version, ask.is.Version)
				})
			})
			r.count(len(running) > 0)
			if g.Allocated.Exceeds(g.Amount) {
				r.violate(g.at, "%s: version %s has %v allocated, and an amount of %v", node, g.Version, g.Allocated, g.Amount)
			} else if sum := requests(running); sum.Exceeds(g.Amount) {
				r.violate(g.at, "%s: version %s has an amount of %v, and %v still ran", node, g.Version, g.Amount, sum)
			}
		}
	}
}

// onlyEver reports whether every attempt that can have started the id was bad. It is false for an id never asked for.
func (f *facts) onlyEver(s *story, bad func(timed[record.Ask]) bool) bool {
	decided := min(s.admitted+f.skew, s.refused)
	for _, ask := range s.asks {
		if ask.at <= decided && !bad(ask) {
			return false
		}
	}
	return len(s.asks) > 0
}

// staleVersionRefused: nothing starts under a version whose successor had been seen before it was sent.
func staleVersionRefused(f *facts, r *Result) {
	// Each node's rises of version, in order.
	rises := map[string][]sighting{}
	for node, sightings := range f.grants {
		for _, g := range sightings {
			if known := rises[node]; len(known) == 0 || record.Older(known[len(known)-1].Version, g.Version) {
				rises[node] = append(known, g)
			}
		}
	}
	stale := func(ask timed[record.Ask]) bool {
		known := rises[ask.is.Node]
		i, _ := slices.BinarySearchFunc(known, ask.at-f.skew, func(g sighting, at record.Time) int { return int(g.at - at) })
		return i > 0 && record.Older(ask.is.Version, known[i-1].Version)
	}
	for _, s := range f.stories {
		if !f.onlyEver(s, stale) {
			continue
		}
		r.Cases++
		if s.admitted != never {
			r.violate(s.admitted, "%s was admitted on %s under the old version %s", s.id, s.node, s.asks[0].is.Version)
		}
	}
}

// oneTargetAVersion: a version has one target, but for being closed. Under it, the amount never rises.
func oneTargetAVersion(f *facts, r *Result) {
	for node, sightings := range f.grants {
		last := map[string]sighting{} // From a list, by version.
		for _, g := range sightings {
			if target := f.targets[node+" "+g.Version]; g.Target != target && g.Target != (record.Size{}) {
				r.violate(g.at, "%s: version %s has a target of %v, and of %v", node, g.Version, g.Target, target)
			}
			previous, seen := last[g.Version]
			if g.sent <= previous.at { // It may be the older of the two.
				continue
			}
			r.count(seen)
			if seen && g.Amount.Exceeds(previous.Amount) {
				r.violate(g.at, "%s: under version %s the amount rose from %v to %v", node, g.Version, previous.Amount, g.Amount)
			}
			last[g.Version] = g
		}
	}
}

// endsComeFirst: a scheduler that has read the ends up to a grant's cursor counts no more than its amount. Only work from
// older versions is sure to have been admitted before the grant was made.
func endsComeFirst(f *facts, r *Result) {
	for node, sightings := range f.grants {
		seen := map[record.Grant]bool{}
		for _, g := range sightings {
			if g.Cursor == "" || seen[g.Grant] {
				continue
			}
			seen[g.Grant] = true
			var unread []*story
			for _, s := range f.admitted[node] {
				if s.asked <= g.at+f.skew && s.lastAlive != 0 && slices.ContainsFunc(s.ends, func(e end) bool { return e.from >= g.Cursor }) &&
					f.onlyEver(s, func(ask timed[record.Ask]) bool {
						return ask.is.Node != node || record.Older(ask.is.Version, g.Version)
					}) {
					unread = append(unread, s)
				}
			}
			r.count(len(unread) > 0)
			if sum := requests(unread); sum.Exceeds(g.Amount) {
				r.violate(g.at, "%s: version %s has an amount of %v, and the ends of %v came after its cursor", node, g.Version, g.Amount, sum)
			}
		}
	}
}

// amountFitsMemory: from the bound after a service has touched some memory, a linked node's amount leaves it that much.
func amountFitsMemory(f *facts, r *Result) {
	for node := range f.services {
		for _, s := range f.surges(node, ofMemory) {
			for _, g := range f.grants[node] {
				i := s.after(g.sent-restoreBound-f.skew) - 1
				if i < 0 || g.at+f.skew > s[len(s)-1].at || f.mayBeUnlinked(node, s[i].at, g.at) {
					continue
				}
				r.Cases++
				if service := s[i].is; g.Amount.Memory+service.Holds > service.Capacity.Memory {
					r.violate(g.at, "%s: %v after the service held %d MiB, the amount was %d MiB", node, g.sent-s[i].at, service.Holds>>20, g.Amount.Memory>>20)
					break
				}
			}
		}
	}
}

// amountFitsCPU: from a minute into a surge, a linked node's amount is at most three times the CPU that the service leaves.
func amountFitsCPU(f *facts, r *Result) {
	for node := range f.services {
		for _, s := range f.surges(node, ofCPU) {
			left := s[0].is.Capacity.CPU - s[0].is.Wants.CPU
			for _, g := range f.grants[node] {
				if g.sent < s[0].at+squeezeSpan+f.skew || g.at+f.skew > s[len(s)-1].at || f.mayBeUnlinked(node, g.sent, g.at) {
					continue
				}
				r.Cases++
				if g.Amount.CPU > deepestSqueeze*left {
					r.violate(g.at, "%s: the service had left %d thousandths of a core for %v, and the amount was %d", node, left, g.sent-s[0].at, g.Amount.CPU)
					break
				}
			}
		}
	}
}

// targetFitsCPU: from 2 s into a surge, a linked node's target is at most 2.5 times the CPU that the service leaves.
// Until 2 s after its ushers last worked, the root of its cores counts as left.
func targetFitsCPU(f *facts, r *Result) {
	for node := range f.services {
		for _, s := range f.surges(node, ofCPU) {
			for _, g := range f.grants[node] {
				if g.sent < s[0].at+restoreBound+f.skew || g.at+f.skew > s[len(s)-1].at || f.mayBeUnlinked(node, g.sent, g.at) {
					continue
				}
				r.Cases++
				left := s[0].is.Capacity.CPU - s[0].is.Wants.CPU
				if f.wasUshered(node, g.sent-restoreBound-f.skew, g.at+f.skew) {
					left = max(left, int64(math.Sqrt(float64(1000*s[0].is.Capacity.CPU))))
				}
				if 2*g.Target.CPU > 5*left {
					r.violate(g.at, "%s: the service had left %d thousandths of a core for %v, and the target was %d", node, left, g.sent-s[0].at, g.Target.CPU)
					break
				}
			}
		}
	}
}

// wasUshered reports whether a node's ushers worked at some moment of a span.
func (f *facts) wasUshered(node string, from, until record.Time) bool {
	i, _ := slices.BinarySearch(f.ushered[node], from)
	return i < len(f.ushered[node]) && f.ushered[node][i] <= until
}

// mayBeUnlinked reports whether a fault can have kept a node's news from the ledger, in a span.
func (f *facts) mayBeUnlinked(node string, from, until record.Time) bool {
	return slices.ContainsFunc(f.faults, func(x fault) bool {
		// A fault begins a little before it is certain.
		return (x.Role == record.Broker || slices.Contains(x.Targets, node)) && x.Harm != record.Jump &&
			x.overlaps(from-relinkBound, until+time.Second)
	})
}
