package check

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/mono"
)

const (
	// reportsKept bounds the reports that a renewal may still answer. An agent sends a few a second at most.
	reportsKept = 1024
	// lateFall is the end of a hold in which a fall of the target does not at once lower what the fade starts from.
	// The fade would pass the work that is there at once, and no kill takes no time. The fall counts in full from as
	// long after the hold.
	lateFall = 2 * time.Second
	// heardWithin is the age of a lease up to which its broker is taken to have heard the node's falls. An order is due by then.
	heardWithin = 2 * time.Second
)

// nodeGrant is the node's grant, as the messages on its link define it.
type nodeGrant struct {
	linked bool
	link   grant.Version // The cluster and epoch of the newest link.
	sent   []sentReport  // On this link and since the last one that was renewed, oldest first.
	falls  uint64        // Of the newest report.
	offer  grant.Resources

	version      grant.Version // The newest, of any link.
	versionFalls uint64
	lowest       grant.Resources // The target, or the least offer since: a broker follows that down, and need not say so.
	target       grant.Resources
	orders       []order // Of the newest message.
	// tooLate is a cut that should have stopped new work before the newest message was sent, lateBy after it.
	tooLate *cut
	lateBy  time.Duration

	renewed    mono.Time
	leaseStart time.Duration // When the node sent the report that the last renewal answers.
	lease      grant.Lease

	allocated grant.Resources
	// amount is the most that the grant's amount can be, before the fade. It stands still once the hold has ended.
	amount   grant.Resources
	followed grant.Resources // The target that amount follows: target, but for a late fall.
	fallen   grant.Resources // What amount would be if it followed a late fall too.
}

type sentReport struct {
	stamp mono.Time
	at    time.Duration
}

type order struct {
	id      container.ID
	version grant.Version
}

func (g *nodeGrant) welcomed(e *history.Event) {
	g.linked, g.link, g.sent, g.renewed = true, e.Version, g.sent[:0], 0
}

func (g *nodeGrant) reported(e *history.Event) {
	if len(g.sent) == reportsKept {
		g.sent = slices.Delete(g.sent, 0, reportsKept/2)
	}
	g.sent = append(g.sent, sentReport{e.Stamp, e.At})
	if e.Falls != g.falls {
		g.lowest = g.lowest.Min(e.Size)
	}
	g.falls, g.offer = e.Falls, e.Size
}

func (g *nodeGrant) ofThisLink(v grant.Version) bool {
	return g.linked && v.Cluster == g.link.Cluster && v.Epoch == g.link.Epoch
}

func (g *nodeGrant) holding(at time.Duration) bool { return at < g.leaseStart+g.lease.Hold }

// inForce is the target, as far as the broker must by now have lowered it.
func (g *nodeGrant) inForce() grant.Resources {
	if g.linked && g.versionFalls != g.falls {
		return g.target.Min(g.offer)
	}
	return g.target
}

// follow lets the amount rise with the target, and stay above it only for work that is already there.
func (g *nodeGrant) follow(at time.Duration) {
	target := g.target
	if at-g.leaseStart < heardWithin {
		target = g.inForce()
	}
	if g.holding(at + lateFall) {
		g.followed = target
	}
	if g.holding(at) {
		g.followed = g.followed.Max(target)
		g.amount = g.followed.Max(g.amount.Min(g.allocated))
		g.fallen = target.Max(g.fallen.Min(g.allocated))
	}
}

// left returns what the fade has left of the amount.
func (g *nodeGrant) left(at time.Duration) grant.Resources {
	age, amount := at-g.leaseStart, g.amount
	if age > g.lease.Hold+lateFall {
		amount = g.fallen
	}
	switch {
	case age <= g.lease.Hold:
		return amount
	case age >= g.lease.Expiry:
		return grant.Resources{}
	default:
		return amount.Scale(float64(g.lease.Expiry-age) / float64(g.lease.Expiry-g.lease.Hold))
	}
}

// Honoured returns the target that the node may admit by: nothing without a running agent, a link, a version,
// and a lease within its hold. After a fall it is what a start would bring with it.
func (n *Node) Honoured(at time.Duration) grant.Resources {
	g := &n.grant
	if n.condition != history.Healthy || !g.ofThisLink(g.version) || !g.holding(at) {
		return grant.Resources{}
	}
	return g.inForce()
}

func (n *Node) granted(e *history.Event) {
	g := &n.grant
	g.orders = g.orders[:0]
	if !g.linked {
		return
	}
	if e.Stamp != g.renewed {
		n.renew(e)
	}
	g.tooLate, g.lateBy = n.cutOff(e, renewWindow)
	if g.ofThisLink(e.Version) && (!g.ofThisLink(g.version) || e.Version.Counter >= g.version.Counter) {
		if !e.Size.Fits(g.target) || e.Falls == g.falls && !e.Size.Fits(g.lowest) {
			n.checkGrowth(e)
		}
		g.version, g.versionFalls, g.target = e.Version, e.Falls, e.Size
		g.lowest = g.inForce()
	}
	n.follow(e.At)
}

// follow is for a moment at which the amount may rise.
func (n *Node) follow(at time.Duration) {
	n.grant.follow(at)
	n.bounds.peak = n.bounds.peak.Max(n.grant.left(at))
}

// renew moves the lease's start, if the message answers a report that the node sent on this link.
func (n *Node) renew(e *history.Event) {
	g := &n.grant
	i := slices.IndexFunc(g.sent, func(r sentReport) bool { return r.stamp == e.Stamp })
	if i < 0 {
		return
	}
	g.renewed, g.leaseStart, g.lease = e.Stamp, g.sent[i].at, e.Lease
	g.sent, g.followed = slices.Delete(g.sent, 0, i+1), g.target
	n.found.Renewals++
	n.checkRenewal(e)
}

// checkAdmission fires stale_accepted, or over_grant, for a start that the grant did not allow.
func (n *Node) checkAdmission(e *history.Event) {
	g := &n.grant
	i := slices.IndexFunc(g.orders, func(o order) bool { return o.id == e.ID })
	switch {
	case i < 0:
		n.violate(StaleAccepted, e.At, "%q started, but the node's newest message did not order it", e.ID)
	case !g.ofThisLink(g.orders[i].version):
		n.violate(StaleAccepted, e.At, "%q started under version %v, of a link that the node had left", e.ID, g.orders[i].version)
	case g.orders[i].version != g.version:
		n.violate(StaleAccepted, e.At, "%q started under version %v; the node held %v", e.ID, g.orders[i].version, g.version)
	case g.versionFalls != g.falls:
		n.violate(StaleAccepted, e.At, "%q started under version %v, made after %d falls; the node had reported %d",
			e.ID, g.version, g.versionFalls, g.falls)
	case !g.holding(e.At):
		n.violate(StaleAccepted, e.At, "%q started after the hold: %s", e.ID, g.describeLease(e.At))
	case g.tooLate != nil:
		n.violate(StaleAccepted, e.At, "%q was ordered at least %v after %s was cut off; the window is %v", e.ID, ms(g.lateBy), g.tooLate.what, g.tooLate.renew)
	case !g.allocated.Add(e.Size).Fits(g.target):
		n.violate(OverGrant, e.At, "%q (%v) was admitted beside %v, under a target of %v", e.ID, e.Size, g.allocated, g.target)
	}
}

func (g *nodeGrant) describeLease(at time.Duration) string {
	if g.leaseStart == never {
		return "the node has had no lease since it started"
	}
	return "the lease was " + ms(at-g.leaseStart).String() + " old, with a hold of " + g.lease.Hold.String() +
		" and an expiry of " + g.lease.Expiry.String()
}

// checkLeaseCoversWork fires outlived_lease for each container that runs after the lease has expired.
func (n *Node) checkLeaseCoversWork(at time.Duration) {
	g := &n.grant
	if at <= g.leaseStart+g.lease.Expiry || n.waking(at) {
		return
	}
	for _, l := range n.lives.running {
		if l.pastLease.rises(true) {
			n.violate(OutlivedLease, at, "%q still ran: %s", l.id, g.describeLease(at))
		}
	}
}
