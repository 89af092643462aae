package broker

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

type stage uint8

const (
	reserved stage = iota // Its intent awaits the ledger. Only the job that reserved it may send its start.
	queued                // Its intent is committed, and its start is in Link.starts.
	ordered               // Its start has gone out, once.
	admitted
	refusing // It will never run. The ledger has yet to have that.
	ending   // It is gone. The ledger has yet to have that.
)

// tenant is a container that takes room on a link.
type tenant struct {
	id       container.ID
	request  grant.Resources
	waiters  *job // A list of the requests that await the node's word.
	size     int  // Of its start, until the node has answered that.
	stage    stage
	stopping bool
}

// change is a ledger.Change and the link that it came from.
type change struct {
	link *Link
	ledger.Change
}

// tenant's result is good until the link's tenants change.
func (l *Link) tenant(id container.ID) *tenant {
	if i := l.find(id); i >= 0 {
		return &l.tenants[i]
	}
	return nil
}

// find returns a tenant's index, or -1. It searches one byte a tenant: comparing the ids themselves misses the cache
// once for each of a large node's hundreds.
func (l *Link) find(id container.ID) int {
	for tag, i := tagOf(id), 0; ; i++ {
		ahead := bytes.IndexByte(l.tags[i:], tag)
		if ahead < 0 {
			return -1
		}
		if i += ahead; l.tenants[i].id == id {
			return i
		}
	}
}

func tagOf(id container.ID) byte { return byte(xxhash.Sum64String(string(id))) } //nolint:gosec // Any byte will do.

func (l *Link) add(t tenant) { l.tenants, l.tags = append(l.tenants, t), append(l.tags, tagOf(t.id)) }

func (t *tenant) answer(a api.Answer) {
	for j := t.waiters; j != nil; j = j.next {
		j.answer(a)
	}
	t.waiters = nil
}

// surelyAllocated leaves out the tenants that await the ledger. Any of those may be the repeat of a request whose container has ended.
func (l *Link) surelyAllocated() grant.Resources {
	sum := l.allocated
	for i := range l.tenants {
		if t := &l.tenants[i]; t.stage == reserved {
			sum = sum.Sub(t.request)
		}
	}
	return sum
}

func (l *Link) addAllocated(delta grant.Resources) {
	l.relend(func() { l.allocated = l.allocated.Add(delta) })
	if l.phase == serving {
		l.pool.totals.Allocated = l.pool.totals.Allocated.Add(delta)
	}
}

// vacate frees a tenant's room for new work, ahead of the ledger: a scheduler may read the end before this broker
// hears that it committed.
func (l *Link) vacate(t *tenant, next stage) {
	t.stage, l.leaving = next, l.leaving.Add(t.request)
	l.addAllocated(grant.Resources{}.Sub(t.request))
}

// remove forgets a tenant once the ledger has settled it.
func (l *Link) remove(t *tenant) {
	if t.stage < refusing {
		l.vacate(t, refusing)
	}
	l.leaving, l.endsAt = l.leaving.Sub(t.request), l.pool.status.Head
	if _, guest := l.guests[t.id]; guest && l.phase == serving {
		l.pool.mark(l, urgent)
	}
	delete(l.guests, t.id)
	at, last := l.find(t.id), len(l.tenants)-1
	l.tenants[at], l.tags[at] = l.tenants[last], l.tags[last]
	l.tenants, l.tags = slices.Delete(l.tenants, last, last+1), l.tags[:last]
	l.follow()
}

func (c *Core) containerNews(now mono.Time, l *Link, r *link.Report) {
	for _, a := range r.Answers {
		switch t := l.tenant(a.ID); {
		case t == nil || t.stage != ordered:
		case a.Refusal != 0:
			c.refuseFor(l, t, a.Refusal, a.Disallowed)
		default:
			c.admit(l, t)
			// Nobody waits for this one, so it rides with the next batch.
			c.queueChange(l, ledger.Change{ID: a.ID, State: container.Running})
		}
	}
	for _, e := range r.Ends {
		switch t := l.tenant(e.ID); {
		case t == nil:
			l.settled = append(l.settled, e.ID) // The Reconcile has dealt with all that the node held before this link.
			c.owe(l)
		case t.stage == ordered || t.stage == admitted:
			c.admit(l, t)
			l.vacate(t, ending)
			c.queueChange(l, ledger.Change{ID: e.ID, State: container.Ended, End: e.End})
			c.commitSoon(now, e.End.Reason)
		}
	}
}

func (c *Core) admit(l *Link, t *tenant) {
	t.stage = admitted
	c.answered(l, t)
	t.answer(api.Answer{Outcome: api.Acknowledged, Node: l.hello.Node})
}

func (c *Core) refuse(l *Link, t *tenant, why container.Refusal) { c.refuseFor(l, t, why, 0) }

func (c *Core) refuseFor(l *Link, t *tenant, why container.Refusal, part container.Disallowed) {
	l.vacate(t, refusing)
	if t.size > 0 {
		c.answered(l, t)
	}
	c.queueChange(l, ledger.Change{ID: t.id, State: container.Refused, Refusal: why, Disallowed: part})
}

func (c *Core) queueChange(l *Link, ch ledger.Change) {
	ch.Epoch = l.epoch()
	c.log.queue.changes = append(c.log.queue.changes, change{l, ch})
	c.log.urgent = c.log.urgent || ch.State == container.Refused
}

// changeCommand keeps a closed link's changes. They go ahead of its detach, so they will most likely still apply.
func changeCommand(ch change) (ledger.Change, int) { return ch.Change, 1 }

func (c *Core) changed(ch *change, v ledger.Verdict) {
	l := ch.link
	if v != ledger.Done {
		c.drop(l)
	}
	if l.renews = true; l.phase == closed || ch.State == container.Running {
		return
	}
	t := l.tenant(ch.ID)
	waiting := *t
	l.remove(t)
	if ch.State == container.Refused {
		waiting.answer(c.refusal(l.pool, ch.Refusal, l.hello.Node))
		return
	}
	// The agent can wait until the next Order to forget it, unless ends come so fast that they would pile up.
	if l.settled = append(l.settled, ch.ID); len(l.settled) >= maxUnsettled {
		c.owe(l)
	}
}

// maxUnsettled is how many ends a link collects before it sends an Order only to settle them.
const maxUnsettled = 64

// stopOn passes on a committed stop. If the start has not gone out, it now never will.
func (c *Core) stopOn(l *Link, id container.ID) {
	t := l.tenant(id)
	if t == nil || t.stopping {
		return
	}
	switch t.stopping = true; t.stage {
	case queued:
		l.starts = slices.DeleteFunc(l.starts, func(s link.Start) bool { return s.ID == id })
		c.refuse(l, t, container.Withdrawn)
	case ordered, admitted:
		l.stops = append(l.stops, id)
		c.owe(l)
	default:
	}
}
