package raftlog

import (
	"fmt"
	"slices"

	"sublet.example/sublet/internal/pki"
)

// A disk and settings from when a ledger had one member name nobody to ask. Only the others' calls show that it has grown since.

// listenFor is how long a lone member waits for such a call. The others call one that they miss five times a second.
const listenFor = 5 * lookCloselyEvery

// listenIfAlone reports whether the member still runs. A queue that grows is founded anew, so nobody calls a lone scheduler.
func (l *Log) listenIfAlone() bool {
	own := l.Standing()
	return l.options.Role != pki.Broker || own.Last.Index <= 1 || len(l.gate.others(own)) > 0 || l.sleep(listenFor)
}

// noteCaller has a lone member ask a caller whose seat it has forgotten. If it has started already, it stops, and asks at its next start.
func (l *Log) noteCaller(hello greeting) {
	if !hello.Seated && !hello.Replicate {
		return
	}
	own, caller := l.Standing(), Peer{hello.From, hello.Address}
	if len(own.Seats) != 1 || !own.Votes(own.Name) || hello.Cluster != own.Cluster || caller.Validate() != nil ||
		caller.Name == own.Name || slices.Contains(own.Removed, caller.Name) || l.gate.meet(caller) {
		return
	}
	if l.hasSeated.Load() { // It is removing the caller.
		return
	}
	_ = l.disk.relabel(func(next *label) { next.Callers = []Peer{caller} }) // A failed write stops the member too.
	l.stop(fmt.Errorf("%s is from before %s joined, and this member has run alone on it, so what it has acknowledged since its start is void: "+
		"name every member in --members, and start it again", l.options.Dir, caller.Name))
}

// meet adds a member to those that must answer. It reports whether that was in time, or the gate has heard another.
func (g *gate) meet(p Peer) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.term == 0 && len(g.callers) == 0 { // One will name the rest.
		g.callers = []Peer{p}
	}
	return g.term == 0 || len(g.answers) > 0
}
