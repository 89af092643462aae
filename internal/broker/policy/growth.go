package policy

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// Regrowth paces the rises of a target. The zero Regrowth holds nothing back.
type Regrowth struct {
	Step  float64 // The most that one rise adds, as a share of the node's capacity.
	Every time.Duration
}

// Next returns how far a target may rise toward a ceiling, this long after its last rise.
func (g Regrowth) Next(target, ceiling, capacity grant.Resources, sinceRise time.Duration) grant.Resources {
	switch {
	case g.Step == 0:
		return ceiling
	case sinceRise < g.Every:
		return target.Min(ceiling)
	}
	return target.Add(capacity.Scale(g.Step)).Min(ceiling)
}

const (
	// noticeableFall is the share of a machine by which an offer must fall to count toward an early warning.
	noticeableFall = 0.05
	// fewestFalls keeps one node of a small pool from halting the rest.
	fewestFalls = 3
)

// EarlyWarning halts growth in a pool when many of its nodes shrink together. The zero EarlyWarning never does.
type EarlyWarning struct {
	Share  float64 // Of the pool's nodes.
	Within time.Duration
	Halt   time.Duration
}

// Alarm is one broker's watch over its share of a pool. Nodes are spread over brokers by a hash, so that share is a
// fair sample, and brokers need not confer.
type Alarm struct {
	falls []mono.Time // Within the window, oldest first. At most one for each node.
	until mono.Time
}

// Slide is an Alarm's note on one node. It adds up a fall that comes in small steps.
type Slide struct {
	top              grant.Resources // The highest offer since the note was begun.
	begun, countedAt mono.Time
}

// Offer is one node's change of offer, as an Alarm sees it.
type Offer struct {
	Capacity, From, To grant.Resources
	Slide              *Slide
}

// counts reports whether the node has newly fallen far enough. A node counts once within a window.
func (o *Offer) counts(now mono.Time, window time.Duration) bool {
	s := o.Slide
	if now.Sub(s.begun) > window {
		s.top, s.begun = grant.Resources{}, now
	}
	s.top = s.top.Max(o.From)
	if s.top.Beyond(o.To).Fits(o.Capacity.Scale(noticeableFall)) || s.countedAt != 0 && now.Sub(s.countedAt) <= window {
		return false
	}
	s.top, s.countedAt = o.To, now
	return true
}

// Observe takes in a change of offer in a pool of which the broker holds so many nodes.
func (a *Alarm) Observe(now mono.Time, w EarlyWarning, nodes int, o Offer) {
	if w.Share == 0 || !o.counts(now, w.Within) {
		return
	}
	for len(a.falls) > 0 && now.Sub(a.falls[0]) > w.Within {
		a.falls = a.falls[1:]
	}
	a.falls = append(a.falls, now)
	if n := len(a.falls); n >= fewestFalls && float64(n) >= w.Share*float64(nodes) {
		a.until = now.Add(w.Halt)
	}
}

// Halted reports whether growth is halted.
func (a *Alarm) Halted(now mono.Time) bool { return now < a.until }
