package agent

import (
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

type phase uint8

const (
	down        phase = iota
	greeting          // Hello is sent.
	reconciling       // The first Report is sent.
	working           // An Order has come.
)

// peer is the agent's end of its one link.
type peer struct {
	phase    phase
	attempt  uint64
	cluster  grant.ClusterID
	epoch    grant.Epoch // The newest that the agent has had. Invariant: it only rises within a cluster.
	since    mono.Time   // When the link's first Report was sent.
	heardAt  mono.Time
	beatAt   mono.Time
	capacity grant.Resources // As its Hello gave it.
	// patience is the wait for each step of a new link. It starts short, so that a broker which freezes in
	// mid-handshake costs less than the lease, and grows, so that a slow network is no reason to redial for ever.
	patience time.Duration
	// A silent link gets no beats, so that a broker which can only hear gives it up. No start is admitted after
	// silentAt until a later report has been answered, since it may have been held up for any time.
	silent   bool
	silentAt mono.Time

	news     bool // Something must be reported without waiting for the beat.
	pending  bool // As in the last Order.
	answers  []link.Answer
	ends     []link.Ended
	reported map[container.ID]struct{} // Ends sent on this link and not yet settled.
	report   link.Report
}

func (p *peer) owns(v grant.Version) bool {
	return p.phase >= reconciling && v.Cluster == p.cluster && v.Epoch == p.epoch
}

// Connected tells the Core that a new connection is up. Nothing of an older one may be delivered after it.
func (c *Core) Connected(now mono.Time) {
	c.Disconnected(now)
	if c.stepped == 0 {
		c.Step(now)
	}
	p := &c.peer
	p.phase, p.heardAt, p.capacity = greeting, now, c.sample.Capacity
	p.attempt++
	c.out.Hello(link.Hello{
		Node: c.cfg.Node, Machine: c.cfg.Machine, Incarnation: c.cfg.Incarnation, Attempt: p.attempt,
		Labels: c.cfg.Labels, Capacity: p.capacity, Level: grant.CurrentLevel,
	})
}

// Disconnected tells the Core that its connection is gone. The lease and the containers go on.
func (c *Core) Disconnected(mono.Time) {
	p := &c.peer
	p.phase, p.answers, p.ends, p.silent = down, nil, nil, false
	clear(p.reported)
}

// Welcome takes the broker's answer to Hello, and sends the node's whole state under the new epoch.
func (c *Core) Welcome(now mono.Time, w link.Welcome) {
	p := &c.peer
	if p.phase != greeting {
		return
	}
	if w.Rejected != "" || w.Cluster == p.cluster && w.Epoch <= p.epoch {
		c.hangup(now)
		return
	}
	p.phase, p.cluster, p.epoch, p.since, p.heardAt = reconciling, w.Cluster, w.Epoch, now, now
	containers := c.host.Containers()
	var held []link.Held
	for i := range containers {
		if k := &containers[i]; k.Phase != host.Gone {
			held = append(held, link.Held{ID: k.ID, Request: k.Request})
		}
	}
	c.queueEnds(containers)
	c.send(now, true, true, held)
}

func (c *Core) heard(now mono.Time) {
	p := &c.peer
	if p.phase == reconciling {
		p.phase, p.patience = working, min(max(link.Silence, 2*now.Sub(p.since)), link.Handshake)
	}
	if p.heardAt = now; p.silent {
		p.silent = false
		c.cfg.Silent(false)
	}
}

// checkLink gives up a link that has gone silent, or whose Hello gave another size for the machine. A broker grants no
// more than that size, which is nothing if the machine could not be read at the time.
func (c *Core) checkLink(now mono.Time) {
	p := &c.peer
	switch silent := now.Sub(p.heardAt); {
	case p.phase == working && (silent >= link.Silence && c.cfg.Silent == nil || resized(p.capacity, c.sample.Capacity)):
		c.hangup(now)
	case p.phase == working && silent >= link.Silence && !p.silent:
		p.silent, p.silentAt = true, now
		c.cfg.Silent(true)
	case p.phase != working && p.phase != down && silent >= p.patience:
		p.patience = min(p.patience*3/2, link.Handshake)
		c.hangup(now)
	}
}

// resized lets small changes pass, such as a memory balloon's.
func resized(was, is grant.Resources) bool {
	const alike = 0.95
	return was != is && !(was.Scale(alike).Fits(is) && is.Scale(alike).Fits(was))
}

func (c *Core) hangup(now mono.Time) {
	c.Disconnected(now)
	c.out.Hangup()
}

func (c *Core) queueEnds(containers []host.Container) {
	p := &c.peer
	for i := range containers {
		k := &containers[i]
		if k.Phase != host.Gone {
			continue
		}
		delete(c.pending, k.ID)
		delete(c.due, k.ID)
		delete(c.silences, k.ID)
		if _, sent := p.reported[k.ID]; !sent && p.phase >= reconciling {
			p.reported[k.ID] = struct{}{}
			p.ends, p.news = append(p.ends, link.Ended{ID: k.ID, End: c.costly.endOf(k)}), true
		}
	}
}

// flush sends a Report if there is news, or if the next step would be too late for the beat.
func (c *Core) flush(now mono.Time) {
	p := &c.peer
	quiet := now.Sub(p.beatAt)
	switch {
	case p.silent:
		if p.report.Falls != c.falls {
			c.send(now, false, false, nil)
		}
	case c.leaving && !c.Left() && quiet >= host.Step:
		c.Beat(now)
	case p.phase >= reconciling && (p.news || quiet+host.Step > link.ReportEvery):
		// News that comes late in the period carries the beat, which saves a message.
		c.send(now, quiet > link.ReportEvery*2/3, false, nil)
	}
}

// Beat asks the broker for an Order now.
func (c *Core) Beat(now mono.Time) {
	if c.peer.phase >= reconciling {
		c.send(now, true, false, nil)
	}
}

func (c *Core) send(now mono.Time, beat, whole bool, held []link.Held) {
	p := &c.peer
	p.report = link.Report{
		Epoch: p.epoch, Sent: now, Beat: beat,
		Offer: c.offer, Falls: c.falls, Outlook: c.outlook(), Usage: c.usage(),
		Whole: whole, Held: held, Answers: p.answers, Ends: p.ends,
	}
	if whole && c.leaseStart != 0 {
		p.report.Lease = c.lease.Left(now.Sub(c.leaseStart))
	}
	c.services.fill(&p.report, envelope.Trusts(c.inputs.Sharing, c.decision.Advice.SurgedAt, now))
	p.news, p.answers, p.ends = false, nil, nil
	if beat {
		p.beatAt = now
	}
	c.out.Report(&p.report)
}
