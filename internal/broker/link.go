package broker

import (
	"fmt"
	"slices"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// Conn is the broker's end of one agent's connection.
type Conn interface {
	Welcome(w link.Welcome)
	// Order's pointer is valid only during the call. Its slices may be kept.
	Order(o *link.Order)
	// Hangup closes the connection, after a Welcome that rejects it has been sent. The Core already counts it as gone.
	Hangup()
}

type phase uint8

const (
	attaching   phase = iota // The ledger has yet to give an epoch.
	welcomed                 // The agent has yet to send its whole state.
	doubted                  // That state lacks a running container, so it waits until twinUntil.
	reconciling              // The ledger has yet to take that state in.
	serving
	closed
)

// Link is one agent's connection. The driver only holds it, and hands it back.
type Link struct {
	conn     Conn
	pool     *pool
	phase    phase
	owed     bool // It is in Core.due.
	waiting  bool // It is in pool.waiting.
	lapsed   bool // It is not open, so the feed shows no target.
	proposed bool // Its attach has gone to the ledger at least once.
	renews   bool // The ledger knows that it may renew the lease before it is reconciled.
	pinned   bool // The ledger remembers its pool. See Core.openTo.
	bound    policy.Bound
	index    int // In Core.links.
	deadline mono.Time

	// From the newest Report.
	sent    mono.Time // On the agent's clock.
	heardAt mono.Time
	offer   grant.Resources
	falls   uint64
	outlook grant.Outlook
	usage   link.Usage

	terms     link.Terms  // Their Version's counter is zero until the link is reconciled.
	renewedAt mono.Time   // When the Report of terms.Renews was heard: later than the lease's true start.
	lease     grant.Lease // The node's newest, from this link or an earlier one.
	leaseFrom mono.Time   // On the agent's clock.
	grewAt    mono.Time
	told      grant.Resources // The Target of the last Order.
	amount    grant.Resources
	endsAt    uint64        // The place in the pool's ends that amount reflects.
	shown     grant.Outlook // After policy.

	tenants []tenant
	tags    []byte // Invariant: tags[i] is tagOf(tenants[i].id).
	// allocated counts a container from when room is set aside for it, until the node says that it is gone.
	// It then counts in leaving until the ledger has that, because amount may not fall ahead of the ends.
	allocated, leaving grant.Resources
	starts             []link.Start // Of the tenants that are queued.
	unanswered         int          // The sum of the tenants' sizes.
	stops, settled     []container.ID
	guests             map[container.ID]*pool // The tenants that are not of its pool. A stray has nil.
	brokers            []string               // As the agent was last told them.

	marks     [2]uint32 // By urgency: the watchers that have it queued.
	hello     link.Hello
	labels    grant.Labels // The hello's.
	rule      policy.NodeRule
	slide     policy.Slide
	roster    roster
	reconcile *ledger.Reconcile
	known     []container.ID // As [ledger.Attached] has them, until the node's whole state comes.
	// twinUntil is when a machine of which this one may be a copy is surely empty.
	twinUntil mono.Time
	straysBy  mono.Time // When its strays should be gone.
}

// Hello starts a link. If the broker can't take it, conn is told why, and the link is closed from the start.
func (c *Core) Hello(now mono.Time, conn Conn, h link.Hello) *Link {
	l := &Link{conn: conn, hello: h, labels: grant.LabelsOf(h.Labels), phase: closed}
	if c.lineage.overhear(h.Cluster, h.Seen, h.WelcomedAt) {
		c.ticks.hurry()
	}
	c.lineage.noteForerunner(now, h.Cluster)
	if h.Cluster != c.cluster {
		l.hello.LastEpoch = 0
	}
	if why := c.refuseLink(now, &h); why != "" {
		conn.Welcome(link.Welcome{Rejected: why})
		conn.Hangup()
		return l
	}
	l.phase, l.deadline, l.index = attaching, now.Add(link.Handshake), len(c.links)
	l.pool = c.pool(c.policy.PoolOf(h.Labels).Name)
	l.rule = c.ruleOf(l)
	l.pinned = !c.source.CheckPools
	c.links = append(c.links, l)
	c.log.queue.attaches, c.log.urgent = append(c.log.queue.attaches, l), true
	return l
}

func (c *Core) refuseLink(now mono.Time, h *link.Hello) string {
	if err := c.Ready(now); err != nil {
		return err.Error()
	}
	if h.Level < grant.Level040 {
		return "the agent is of 0.3.0 or older, and would ignore parts of specs; upgrade it"
	}
	if p := c.policy.PoolOf(h.Labels); !c.mayJoin(h, p) {
		return notItsPool(p.Name)
	}
	if c.Full() {
		return "the broker is full"
	}
	return ""
}

func notItsPool(pool string) string {
	return fmt.Sprintf("the node's labels put it in pool %s, which its certificate does not name; see `sublet pki allow`", pool)
}

// attachCommand goes on trying for a link that has closed since its first try: if that try did commit, only its
// epoch can detach it.
func attachCommand(l *Link) (ledger.Attach, int) {
	if l.phase == closed && !l.proposed {
		return ledger.Attach{}, 0
	}
	l.proposed = true
	h := &l.hello
	a := ledger.Attach{
		Node: h.Node, Machine: h.Machine, Incarnation: h.Incarnation, Attempt: h.Attempt, Boot: h.Boot, Part: h.Part, LastEpoch: h.LastEpoch,
	}
	if l.pinned {
		a.Pool, a.Unproven = l.pool.name, l.rule.Unproven
	}
	return a, 1
}

func (c *Core) attached(now mono.Time, l *Link, r ledger.Attached) {
	switch {
	case l.phase == closed:
		if r.Verdict == ledger.Done && c.byEpoch[r.Epoch] == nil {
			c.detach(r.Epoch)
		}
	case r.Verdict == ledger.Twin:
		c.reject(l, link.NameTaken)
	case r.Verdict == ledger.Stranger:
		c.reject(l, notItsPool(l.pool.name))
	case r.Verdict != ledger.Done || c.byEpoch[r.Epoch] != nil:
		c.reject(l, "the agent has made a newer attempt")
	default:
		l.phase, l.deadline = welcomed, now.Add(link.Handshake)
		l.terms.Version = grant.Version{Cluster: c.cluster, Epoch: r.Epoch}
		l.known, l.twinUntil = r.Running, now.Add(r.GoneWithin)
		c.byEpoch[r.Epoch] = l
		l.brokers = c.addresses
		l.conn.Welcome(link.Welcome{
			Cluster: c.cluster, Epoch: r.Epoch, Pool: l.pool.name, Brokers: l.brokers, Stamp: c.lineage.seen, Broker: uint64(c.id),
			UnixTime: c.wall.Unix(),
		})
	}
}

func (c *Core) reject(l *Link, why string) {
	l.conn.Welcome(link.Welcome{Rejected: why})
	c.drop(l)
}

func (l *Link) epoch() grant.Epoch { return l.terms.Version.Epoch }

// Report applies an agent's message. It keeps r's slices, but not r.
func (c *Core) Report(now mono.Time, l *Link, r *link.Report) {
	if l.phase == closed {
		return
	}
	if l.phase == attaching || r.Epoch != l.epoch() || r.Whole != (l.phase == welcomed) {
		c.drop(l)
		return
	}
	l.sent, l.heardAt, l.deadline = r.Sent, now, now.Add(link.Silence)
	l.setUsage(&r.Usage)
	if r.Lists {
		c.list(now, l, r.Services)
	}
	if r.Whole {
		c.beginReconcile(now, l, r)
	} else if len(r.Answers)+len(r.Ends) > 0 {
		c.containerNews(now, l, r)
	}
	if l.phase == doubted && now >= l.twinUntil {
		l.phase = reconciling
		c.log.queue.reconciles, c.log.urgent = append(c.log.queue.reconciles, l), true
	}
	if r.Offer != l.offer || r.Falls != l.falls || r.Outlook != l.outlook || l.bound >= policy.BoundRegrowth {
		c.offered(now, l, r)
	}
	if r.Beat {
		c.renew(now, l)
		c.owe(l)
	}
	if l.phase == doubted || len(l.guests) > 0 && now >= l.straysBy {
		c.waitForStrays(now, l)
	}
}

func (c *Core) beginReconcile(now mono.Time, l *Link, r *link.Report) {
	l.phase, l.reconcile = doubted, &ledger.Reconcile{Epoch: l.epoch(), Ends: r.Ends, Pool: l.pool.name}
	if l.lease, l.leaseFrom = r.Lease, r.Sent; r.Lease.Expiry > 0 && l.hello.Cluster != 0 && l.hello.Cluster != c.cluster {
		c.lineage.noteForeignLease(now, r.Lease.Expiry)
	}
	if len(r.Held) > 0 {
		c.returned++
	}
	for _, h := range r.Held {
		l.reconcile.Held = append(l.reconcile.Held, h.ID)
		l.add(tenant{id: h.ID, request: h.Request, stage: admitted})
		l.allocated = l.allocated.Add(h.Request)
	}
	if l.lacksKnown(r.Ends) {
		c.queueChange(l, ledger.Change{State: container.Running}) // See Link.renews.
		c.log.urgent = true
	} else {
		l.twinUntil = 0
	}
	l.known = nil
}

// lacksKnown reports whether the node's whole state leaves out a container that it has run. An agent forgets none, so
// that may still run on a machine of whose memory this is a copy. If the original links again meanwhile, it keeps the name.
func (l *Link) lacksKnown(ends []link.Ended) bool {
	return slices.ContainsFunc(l.known, func(id container.ID) bool {
		return l.tenant(id) == nil && !slices.ContainsFunc(ends, func(e link.Ended) bool { return e.ID == id })
	})
}

func reconcileCommand(l *Link) (ledger.Reconcile, int) {
	if l.phase == closed {
		return ledger.Reconcile{}, 0
	}
	return *l.reconcile, 1 + len(l.reconcile.Held)/heldPerCommand + len(l.reconcile.Ends)
}

func (c *Core) reconciled(now mono.Time, l *Link, r *ledger.Reconciled) {
	if l.phase == closed {
		return
	}
	old := c.byNode[l.hello.Node]
	if r.Verdict != ledger.Done || old != nil && old.epoch() > l.epoch() {
		c.drop(l)
		return
	}
	if old != nil {
		c.drop(old)
	}
	for _, e := range l.reconcile.Ends {
		l.settled = append(l.settled, e.ID)
	}
	for _, id := range r.Stop {
		c.stopOn(l, id)
	}
	c.noteGuests(l, r.Guests)
	l.straysBy = now.Add(strayWithin + link.ReportEvery)
	l.phase, l.reconcile, l.amount = serving, nil, l.allocated.Add(l.leaving)
	l.endsAt = l.pool.status.Head
	c.byNode[l.hello.Node] = l
	l.pool.totals.add(l, 1)
	c.retarget(now, l)
	c.renew(now, l)
	c.owe(l)
}

// Closed says that a link's connection has ended.
func (c *Core) Closed(_ mono.Time, l *Link) { c.close(l) }

func (c *Core) drop(l *Link) {
	if l.phase != closed {
		c.close(l)
		l.conn.Hangup()
	}
}

func (c *Core) dropAll() {
	for len(c.links) > 0 {
		c.drop(c.links[len(c.links)-1])
	}
}

// close detaches the link in the ledger too. Otherwise a node that died on a healthy broker would never be lost.
func (c *Core) close(l *Link) {
	if l.phase == closed {
		return
	}
	if l.phase == serving {
		c.waitForStrays(c.stepped, l)
		delete(c.byNode, l.hello.Node)
		l.pool.totals.add(l, -1)
		l.pool.mark(l, urgent)
	}
	if l.phase != attaching {
		delete(c.byEpoch, l.epoch())
		c.detach(l.epoch())
	}
	for i := range l.tenants {
		l.tenants[i].answer(api.Answer{Outcome: api.Unknown, Node: l.hello.Node})
	}
	last := len(c.links) - 1
	c.links[l.index], c.links[last].index = c.links[last], l.index
	c.links = slices.Delete(c.links, last, last+1)
	l.phase, l.tenants, l.tags, l.starts, l.guests, l.reconcile = closed, nil, nil, nil, nil, nil
	c.counts.LinksClosed++
}

func (c *Core) detach(epoch grant.Epoch) {
	c.log.queue.detaches, c.log.urgent = append(c.log.queue.detaches, epoch), true
}

// sweep drops the links that were silent at a time by which every report has been read.
// It runs when the first deadline is due, which in a healthy fleet is every few seconds.
func (c *Core) sweep(now mono.Time) {
	if now < c.sweepAt {
		return
	}
	c.sweepAt = now.Add(link.Silence)            // No Report from now on can set an earlier deadline.
	for _, l := range slices.Backward(c.links) { // A drop moves only the last link, which has been seen.
		if l.deadline <= now {
			c.drop(l)
		} else {
			c.sweepAt = min(c.sweepAt, l.deadline)
		}
	}
	for _, p := range c.pools {
		p.waiting = slices.DeleteFunc(p.waiting, func(l *Link) bool { return l.phase == closed })
	}
}
