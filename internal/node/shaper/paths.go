//go:build linux

package shaper

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"sublet.example/sublet/internal/base/egress"
)

// The bounds on one link. Further destinations are not shaped, and further flows and segments not watched.
const mostPaths, mostFlows, mostInFlight = 1024, 64, 256

// uplink is shared by all pods, since they share the way out of the node.
var uplink egress.Uplink

// segment is a packet that passed the link.
type segment struct {
	at         time.Time
	far        netip.Addr
	ports      [2]uint16 // The pod's, and the other.
	start, end uint32    // The sequence numbers of what went out. Of what came in, end is the acknowledgement.
	laden      bool      // It came in with bytes, so it may have waited in its sender's own shaper.
	datagram   bool      // It is UDP, and end is its size.
}

// flow is what is known of one connection. A busy link shows only a sample of its segments.
type flow struct {
	inFlight    []segment
	sent, acked uint32
	shortest    time.Duration // Of its round trips.
	seenAt      time.Time
}

// path is the way to one destination.
type path struct {
	governor egress.Governor
	flows    map[[2]uint16]*flow
	patience time.Duration
	seenAt   time.Time
	probe
}

// probe is what has been seen of the segments that were sent since a path was last judged.
type probe struct {
	began                  time.Time
	moved, sampled, resent uint64 // Bytes.
	free, congested        bool
}

// paths decides the rate for each destination of one link. It makes no system call.
type paths map[netip.Addr]*path

func after(a, b uint32) bool { return int32(a-b) > 0 }

// sent reports whether the destination is new.
func (all paths) sent(s segment) (isNew bool) {
	p := all[s.far]
	isNew = p == nil
	if isNew && len(all) >= mostPaths {
		return false
	}
	if isNew {
		p = &path{governor: uplink.NewGovernor(), flows: map[[2]uint16]*flow{}, probe: probe{began: s.at}}
		all[s.far] = p
	}
	f := p.flows[s.ports]
	if f == nil || !f.continues(s) {
		if len(p.flows) >= mostFlows {
			p.dropQuietest()
		}
		f = &flow{sent: s.start, acked: s.start, shortest: time.Hour}
		p.flows[s.ports] = f
	}
	p.seenAt, f.seenAt = s.at, s.at
	p.sampled += uint64(s.end - s.start)
	if !after(s.end, f.sent) {
		p.resent += uint64(s.end - s.start)
		return isNew
	}
	p.moved, f.sent = p.moved+uint64(s.end-f.sent), s.end
	if len(f.inFlight) < mostInFlight {
		f.inFlight = append(f.inFlight, s)
	}
	return isNew
}

// continues reports false for a new connection between the same ports.
func (f *flow) continues(s segment) bool {
	const largestWindow = 1 << 27
	return s.start-f.acked < largestWindow
}

func (p *path) dropQuietest() {
	var quietest [2]uint16
	for ports, f := range p.flows {
		if other := p.flows[quietest]; other == nil || f.seenAt.Before(other.seenAt) {
			quietest = ports
		}
	}
	delete(p.flows, quietest)
}

// acknowledged reasons as package egress does. A late acknowledgement proves nothing, since a busy receiver puts them off. But there is a
// queue if one leaves out a segment that went long before, and none if it covers a recent one.
func (all paths) acknowledged(ack segment) {
	p := all[ack.far]
	if p == nil {
		return
	}
	f := p.flows[ack.ports]
	if f == nil || !after(ack.end, f.acked) {
		return
	}
	f.acked = ack.end
	for ; len(f.inFlight) > 0 && !after(f.inFlight[0].end, ack.end); f.inFlight = f.inFlight[1:] {
		went := f.inFlight[0].at
		f.shortest = min(f.shortest, max(0, ack.at.Sub(went)))
		p.patience = p.governor.Patience(f.shortest)
		p.free = p.free || !went.Before(p.began) && ack.at.Sub(went) <= p.patience
	}
	// It need not be the next that is due. To wait until it is would slow the rate's fall as the queue grows.
	if i := slices.IndexFunc(f.inFlight, func(s segment) bool { return !s.at.Before(p.began) }); i >= 0 && p.patience > 0 && !ack.laden {
		p.congested = p.congested || ack.at.Sub(f.inFlight[i].at) > p.patience
	}
}

// judge returns the destinations whose rates have changed.
func (all paths) judge(now time.Time) (changed []netip.Addr) {
	sending := 0
	for _, p := range all {
		if now.Sub(p.seenAt) < time.Second {
			sending++
		}
	}
	for to, p := range all {
		took, before := now.Sub(p.began), p.governor.Rate()
		full := p.congested || egress.Lossy(p.sampled, p.resent)
		switch {
		case took < 0: // The kernel's times are the wall clock's, which was set back.
		case took < p.patience, !p.free && !full:
			continue
		case full:
			p.governor.Congested(sending)
		case float64(p.moved) >= float64(before)*took.Seconds()/2: // The rate held it back.
			p.governor.Free()
		}
		p.probe = probe{began: now}
		if p.governor.Rate() != before {
			changed = append(changed, to)
		}
	}
	return changed
}

// forget returns the destinations that it has dropped, since nothing has gone there for long.
func (all paths) forget(now time.Time) (dropped []netip.Addr) {
	maps.DeleteFunc(all, func(to netip.Addr, p *path) bool {
		idle := now.Sub(p.seenAt) > egress.Remembered
		if idle {
			dropped = append(dropped, to)
		}
		return idle
	})
	return dropped
}
