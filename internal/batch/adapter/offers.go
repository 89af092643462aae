package adapter

import (
	"errors"
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/mono"
)

const (
	// maxAwaited bounds the offers that the scheduler has yet to look at. It takes one pod at a time, so more would only keep
	// room idle, and grow stale.
	maxAwaited = 256
	// askingSlack is how many more may be made ahead of a pod that the scheduler is asking about.
	askingSlack = 32
	// offerLife outlasts the scheduler's podMaxBackoffSeconds.
	offerLife = 15 * time.Second
	// volumesWithin is the life of an offer while the scheduler has the pod's volumes made.
	volumesWithin = 2 * time.Minute
	// bindWithin is within the scheduler's httpTimeout.
	bindWithin = 25 * time.Second
	// filtersLast is how long the scheduler's word stands that a node suits a pod. Services' scheduler knows nothing of a pod until
	// it is bound, so one that has waited longer, for its admission or its group, goes through the filters again.
	filtersLast = 5 * time.Second
)

// These reach the pod's condition PodScheduled. They never vary, since each new text costs a write.
var (
	errNoRoom      = errors.New("no node that suits this pod has lent room for it yet, within its team's quota")
	errNotSeen     = errors.New("the adapter has not caught up with this pod yet")
	errOfferEnded  = errors.New("the room that was kept for this pod has gone")
	errFilterAgain = errors.New("the pod has waited, so its node is checked again")
)

// offer keeps room for a lent pod, until the scheduler has applied Kubernetes' own filters.
func (c *core) offer(now mono.Time, p *pod, node *session.Node) {
	g := p.lent.group
	p.stage, p.turn = offered, &turn{node: node, room: p.spec.Request, until: now.Add(offerLife), held: g != nil && g.state < released}
	p.turn.open = c.mayPreferAnother(p, node) || p.lent.wishes.contends()
	c.offers[p.uid] = p
	if p.lent.missed && !p.turn.held && c.ahead[node] == nil {
		c.ahead[node] = p
	}
	c.lines.keep(now, node, p.turn.room)
	c.account(p)
	c.touch(p.uid)
}

// withdraw lets go of a pod's offer, if it has one.
func (c *core) withdraw(now mono.Time, p *pod) {
	if c.offers[p.uid] == p {
		delete(c.offers, p.uid)
		c.stepAside(p)
		c.letGo(now, p.turn)
		p.turn = nil
		c.touch(p.uid)
	}
}

// requeue puts a pod that has lost its offer back at the head of its line.
func (c *core) requeue(now mono.Time, p *pod, why error) {
	c.unqueue(now, p)
	p.lent.reply(why)
	if g := p.lent.group; g != nil && g.state == resting {
		c.groups.touch(g)
		return
	}
	c.prepareLent(p)
	c.lines.putBack(p)
}

// lapse ends an offer that was not taken in time. If the scheduler could have taken it, the pod passes no node's filters, and
// would hold room for ever.
func (c *core) lapse(now mono.Time, p *pod) {
	if p.lent.gated || p.turn.chosen {
		c.requeue(now, p, errOfferEnded)
		return
	}
	c.unqueue(now, p)
	p.lent.parked = true
}

// choose answers the scheduler, for which some nodes have passed Kubernetes' own filters. It asks first about the pod's
// nominee alone, and if that fails, about every node.
func (c *core) choose(now mono.Time, l ledger, id uid, nominee string, passed []string) (string, error) {
	if _, known := c.fateOf(id); !known || c.pods[id].lent == nil || c.pods[id].lent.Lent == nil {
		return "", errNotSeen
	}
	p := c.pods[id]
	switch {
	case p.stage.live() && slices.Contains(passed, p.realNode()):
		return p.realNode(), nil
	case p.stage.live() || p.stage.final():
		return "", errNotWaiting
	case p.stage == offered && c.lines.canKeep(p.turn.node) && slices.Contains(passed, realName(p.turn.node)):
		return c.take(now, p)
	case p.stage == offered && nominee != realName(p.turn.node) && slices.Equal(passed, []string{nominee}):
		return "", errNoRoom // The nominee is that of an earlier offer.
	case p.stage == offered && !c.lines.canKeep(p.turn.node):
		p.lent.missed = true
	}
	// It goes through the line like any other, so that quotas, priorities and claims hold.
	p.lent.parked = false
	c.requeue(now, p, errOfferEnded)
	c.classify(p)
	c.narrow(now, p.lent.class, passed)
	c.place(now, l, func() bool { return p.stage == queued && c.awaited < maxAwaited+askingSlack })
	return c.take(now, p)
}

// take gives the scheduler the node of a pod's offer, if it has one that it may take.
func (c *core) take(now mono.Time, p *pod) (string, error) {
	if p.stage != offered || p.turn.held {
		return "", errNoRoom
	}
	p.turn.chosen, p.turn.until = true, now.Add(offerLife)
	if p.lent.wishes.claims {
		p.turn.until = now.Add(volumesWithin)
	}
	c.account(p)
	return realName(p.turn.node), nil
}

// bind takes the scheduler's call to bind a pod. answer is called once, unless the session ends first.
func (c *core) bind(now mono.Time, id uid, node string, answer func(error)) {
	if _, known := c.fateOf(id); !known || c.pods[id].lent == nil {
		answer(errNotSeen)
		return
	}
	p := c.pods[id]
	p.lent.reply(errOfferEnded)
	switch {
	case p.lent.boundTo == node:
		answer(nil)
	case p.stage.live() && p.realNode() == node:
		p.lent.answer, p.lent.calledAt = answer, now
		c.groups.touchThatOf(p)
		c.touch(id)
	case p.stage == offered && p.turn.chosen && c.moveOffer(now, p, node):
		p.lent.answer, p.lent.calledAt = answer, now
		c.awaitAdmission(p)
	default:
		answer(errOfferEnded)
	}
}

// calling reports whether the scheduler may still wait for its call for the binding. After that it has forgotten where the pod was to go.
func (l *lentPod) calling(now mono.Time) bool {
	return l.calledAt != 0 && now < l.calledAt.Add(bindWithin)
}

// filteredFor reports whether the pod passed the filters after some moment, or just before it. If not, the scheduler is sent back to them.
func (l *lentPod) filteredFor(moment mono.Time) bool {
	fresh := l.calledAt != 0 && moment <= l.calledAt.Add(filtersLast)
	if !fresh {
		l.reply(errFilterAgain)
	}
	return fresh
}

// clearToBind reports whether an admitted pod may be bound now.
func (p *pod) clearToBind(now mono.Time) bool {
	l, readyAt := p.lent, p.startedAt
	if g := l.group; g != nil {
		if g.state != started {
			return false
		}
		readyAt = max(readyAt, g.since)
		if g.needsStoring() {
			if l.keptAt == 0 {
				return false
			}
			readyAt = max(readyAt, l.keptAt)
		}
	}
	if !l.calling(now) {
		readyAt = now
	}
	return !p.deleting && !l.unasked && l.filteredFor(readyAt)
}

func (c *core) awaitAdmission(p *pod) {
	p.turn.chosen, p.turn.held, p.turn.binding, p.turn.until = true, false, true, p.lent.calledAt.Add(bindWithin)
	c.binding = append(c.binding, p)
	c.account(p)
}

// admit asks the nodes for the pods that the scheduler wants bound.
func (c *core) admit(now mono.Time, l ledger) {
	c.binding = slices.DeleteFunc(c.binding, func(p *pod) bool {
		switch {
		case p.stage != offered || p.turn == nil || !p.turn.binding:
		case !c.lines.canKeep(p.turn.node):
			c.requeue(now, p, errOfferEnded)
		case l.Window() == 0 || !p.spec.Request.Fits(p.turn.node.Free()): // The node rests after a refusal.
			return false
		case c.isBehind(p):
			return false
		default:
			node := p.turn.node
			c.withdraw(now, p)
			p.sayIfAwaitingPeers()
			c.start(now, l, p, node)
		}
		return true
	})
}

// isBehind reports whether another pod must be admitted before p. Nothing waits while the scheduler has that one's volumes made.
func (c *core) isBehind(p *pod) bool {
	first := c.ahead[p.turn.node]
	return first != nil && first != p && (first.turn.binding || !first.turn.chosen || !first.lent.wishes.claims)
}

// stepAside is for a pod whose offer leaves its node.
func (c *core) stepAside(p *pod) {
	if c.ahead[p.turn.node] == p {
		delete(c.ahead, p.turn.node)
	}
}
