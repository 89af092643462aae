package main

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
)

const (
	lookBack = 5 * time.Second // The level before a change is the mean over this long.
	mostOfIt = 0.9             // A change is over once this much of it has been made.
	// leastChange is the share of the machine by which a level must move for the node to count.
	leastChange = 0.05
)

// series is an amount that holds from each of its readings until the next. It is zero before the first.
type series []reading

type reading struct {
	at time.Duration
	grant.Resources
}

func (s *series) add(at time.Duration, r grant.Resources) {
	if n := len(*s); n == 0 || (*s)[n-1].Resources != r {
		*s = append(*s, reading{at, r})
	}
}

// end returns when reading i is replaced.
func (s series) end(i int) time.Duration {
	if i+1 < len(s) {
		return s[i+1].at
	}
	return never
}

func (s series) mean(w window, of func(grant.Resources) float64) (mean float64) {
	for i, r := range s {
		if from, until := max(r.at, w.from), min(s.end(i), w.until); from < until {
			mean += of(r.Resources) * float64(until-from) / float64(w.until-w.from)
		}
	}
	return mean
}

// changed returns when a resource had first gone most of the way from its level before the window to that of the window's last quarter.
func (s series) changed(w window, of func(grant.Resources) float64, capacity grant.Resources) (time.Duration, bool) {
	before := s.mean(window{w.from - lookBack, w.from}, of)
	change := s.mean(window{w.until - (w.until-w.from)/4, w.until}, of) - before
	if math.Abs(change) < leastChange*of(capacity) {
		return 0, false
	}
	return s.first(w.from, func(r grant.Resources) bool { return (of(r)-before)/change >= mostOfIt }), true
}

// first returns the earliest time, from the given one on, at which the amount passes a test.
func (s series) first(from time.Duration, passes func(grant.Resources) bool) time.Duration {
	for i, r := range s {
		if s.end(i) > from && passes(r.Resources) {
			return max(from, r.at)
		}
	}
	return never
}
