package broker

import (
	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// Allocate asks for containers, whose specs the driver has validated. Reply is called once for each request, with
// its index: within a second if the ledger does not answer, and within AnswerWithin if the node does not.
// A node that this broker does not hold is refused for NoLink.
func (c *Core) Allocate(now mono.Time, session api.Session, requests []api.Request, reply func(i int, a api.Answer)) {
	call := c.newCall(now, session, len(requests), reply)
	for i := range requests {
		r, j := &requests[i], &call.jobs[i]
		j.id, j.cursor, j.node = r.ID, r.Cursor, r.Node
		if !c.takePlace(j) {
			j.answer(api.Answer{Outcome: api.Unavailable})
			continue
		}
		j.version, j.request, j.digest = r.Version, r.Spec.Request, c.digests.of(r.Spec)
		c.queueAllocate(now, j, r.Spec)
	}
}

func (c *Core) queueAllocate(now mono.Time, j *job, spec *container.Spec) {
	j.spec, j.crowded, j.proposed = nil, false, false
	if c.screen(now, j); j.link != nil || j.crowded {
		j.spec = spec
	}
	c.log.queue.allocates, c.log.urgent = append(c.log.queue.allocates, j), true
}

// screen decides what to propose: an intent with room set aside, a refusal, or only a look at the id's record.
// Even a refusal goes to the ledger, which may know the id already, and must turn away a late copy.
func (c *Core) screen(now mono.Time, j *job) {
	switch l := c.byNode[j.node]; {
	case l == nil || l.pool != j.call.pool:
		j.refusal = container.NoLink
	case l.tenant(j.id) != nil:
	case j.version != l.terms.Version:
		j.refusal = container.StaleVersion
	case !l.open(now):
		j.refusal = container.GrantClosed
	case !l.allocated.Add(j.request).Fits(l.terms.Target):
		if j.crowded = l.surelyAllocated().Add(j.request).Fits(l.terms.Target); !j.crowded {
			j.refusal = container.NoRoom
		}
	default:
		j.link = l
		l.add(tenant{id: j.id, request: j.request})
		l.addAllocated(j.request)
	}
}

// abandon gives up a job that was turned away, unless it may have left an intent that only it can resolve.
func (c *Core) abandon(j *job) bool {
	if !j.answered || j.proposed && j.holdsRoom() {
		return false
	}
	c.release(j)
	return true
}

func (c *Core) allocateCommand(j *job) (ledger.Allocate, int) {
	if c.abandon(j) {
		return ledger.Allocate{}, 0
	}
	j.proposed = true
	a := ledger.Allocate{
		ID: j.id, Session: j.call.session, Cursor: j.cursor, Node: j.node,
		Request: j.request, Digest: j.digest, Refusal: j.refusal,
	}
	if j.holdsRoom() {
		a.Epoch = j.link.epoch()
	} else if j.link != nil {
		a.Refusal = container.NoLink
	}
	return a, 1
}

func (j *job) holdsRoom() bool { return j.link != nil && j.link.phase != closed }

// release gives back the room of a job that made no intent.
func (c *Core) release(j *job) {
	if j.holdsRoom() {
		t := j.link.tenant(j.id)
		t.answer(api.Answer{Outcome: api.Unknown})
		j.link.remove(t)
	}
	j.link, j.spec = nil, nil
}

func (c *Core) allocated(now mono.Time, j *job, r *ledger.Found) {
	if r.Verdict == ledger.Absent && j.crowded && !j.answered {
		c.queueAllocate(now, j, j.spec)
		return
	}
	j.committed = true
	j.leavePlace()
	if r.Verdict == ledger.Done && r.State == container.Intent && j.holdsRoom() && r.Epoch == j.link.epoch() {
		c.start(j, r.Stopping)
	} else {
		c.release(j)
	}
	switch {
	case r.Verdict != ledger.Done:
		j.answer(api.Answer{Outcome: failure(r.Verdict)})
	case r.State == container.Refused:
		j.answer(c.refusal(j.call.pool, r.Refusal, r.Node))
	case r.State == container.Intent:
		c.awaitNode(j, r)
	default:
		j.answer(api.Answer{Outcome: api.Acknowledged, Node: r.Node})
	}
}

func (c *Core) start(j *job, stopping bool) {
	l := j.link
	if t := l.tenant(j.id); stopping || t.stopping {
		c.refuse(l, t, container.Withdrawn)
	} else {
		t.stage = queued
		l.starts = append(l.starts, link.Start{ID: j.id, Version: j.version, Spec: j.spec})
		c.counts.Starts++
		c.owe(l)
	}
	j.link, j.spec = nil, nil
}

// awaitNode answers for an intent: only its node's yes acknowledges it.
func (c *Core) awaitNode(j *job, r *ledger.Found) {
	var t *tenant
	if l := c.byEpoch[r.Epoch]; l != nil {
		t = l.tenant(j.id)
	}
	switch {
	case j.answered:
	case t == nil:
		j.answer(api.Answer{Outcome: api.Unknown, Node: r.Node})
	case t.stage == admitted || t.stage == ending:
		j.answer(api.Answer{Outcome: api.Acknowledged, Node: r.Node})
	default:
		j.node, j.next, t.waiters = r.Node, t.waiters, j
	}
}

// refusal carries the node's grant only to its own pool's scheduler. No other may use it, or will hear it change.
func (c *Core) refusal(p *pool, why container.Refusal, node string) api.Answer {
	a := api.Answer{Outcome: api.Refused, Refusal: why, Node: node}
	if g, ok := c.Grant(node); ok && g.Pool == p.name {
		a.Grant = &g
	}
	return a
}

// Repeats reports whether a request names a container that its node has already, and so would start nothing.
func (c *Core) Repeats(r *api.Request) bool {
	l := c.byNode[r.Node]
	return l != nil && l.tenant(r.ID) != nil
}

// Grant returns a node's grant, if this broker holds its link.
func (c *Core) Grant(node string) (grant.Grant, bool) {
	l := c.byNode[node]
	if l == nil {
		return grant.Grant{}, false
	}
	return c.grantOf(l), true
}

func failure(v ledger.Verdict) api.Outcome {
	switch v {
	case ledger.Expired:
		return api.Expired
	case ledger.Conflict:
		return api.Conflict
	case ledger.Absent:
		return api.Unknown
	default:
		return api.Unavailable
	}
}
