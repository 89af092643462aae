package session

import (
	"errors"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// A request counts against the window until it is answered, or for this long. Prompt answers thus pace the
	// requests to what the brokers can take, while slow ones (a far scheduler, a frozen broker) can't stop the rest.
	windowSpan = 100 * time.Millisecond
	// mostWindows bounds the unanswered requests, young or old. It allows the pace of minWindow through a round trip of 6 s.
	mostWindows = 64
	// answerWithin is when a request is sent again although its connection is up. Brokers say "unknown" well before.
	answerWithin = 10 * time.Second
	// shedSpan is the longest that a broker counts as shedding after it last did.
	shedSpan = time.Second
)

// Some errors of Allocate.
var (
	ErrNotReady = errors.New("the session is not open, or has not yet read the ends up to its start")
	ErrBusy     = errors.New("too many requests await their answers")
	ErrInUse    = errors.New("the id is in use")
	ErrNoGrant  = errors.New("this session has seen no grant of the node")
	ErrTooOld   = errors.New("the node's agent or broker is of an older release, and would ignore a part of the spec")
)

// entry is one id that takes room on a node, from its request until its refusal or its end.
type entry struct {
	node    *Node
	request grant.Resources
	ask     *ask // Nil once it is answered.
}

// ask is a request without an answer.
type ask struct {
	api.Request
	entry    *entry
	index    int         // In requests.asked.
	conn     *conn       // Where it was last sent. Nil while it waits for a retry.
	epoch    grant.Epoch // Of its node's link at that time.
	sentAt   mono.Time
	due      mono.Time // When to send it again.
	failures int
	sends    int
	youngTil mono.Time // Zero once it no longer counts against the window.
	placed   bool      // It counts in requests.placed too.
}

type requests struct {
	held  map[container.ID]*entry // Invariant: each node's Grant.Allocated is the sum of its entries' requests.
	sum   grant.Resources         // Of the requests in held.
	asked []*ask
	young int // How many of asked count against the window.
	// placed is how many of those Ready made, and has not had to repeat.
	placed int

	stops
	rounds
	congestion

	spareEntries pool[entry]
	spareAsks    pool[ask]
	answer       api.Answer // Reused, because a pointer given to the Handler escapes.
}

// Window returns how many more requests the brokers should be given now. Allocate takes more, up to a bound
// past which it returns ErrBusy. It never does so while the window is open.
func (c *Core) Window() int {
	if c.config.MaxRound > 0 {
		return max(0, min(c.openWindow(), c.config.MaxRound-c.unsent))
	}
	return c.openWindow()
}

func (c *Core) openWindow() int {
	if c.allShed() {
		return 0
	}
	return max(0, min(c.unusedWindow(), c.room()))
}

func (c *Core) room() int { return mostWindows*minWindow - len(c.asked) }

// unusedWindow keeps half of the window for Ready. While answers are late, retries and requests that were made elsewhere could fill all of it.
func (c *Core) unusedWindow() int {
	unused := c.wholeWindow() - c.young
	if c.placing {
		return max(unused, c.wholeWindow()/2-c.placed)
	}
	return unused
}

// count has a request that is sent now count against the window.
func (r *requests) count(now mono.Time, a *ask, placed bool) {
	r.discount(a)
	a.youngTil, a.placed = now.Add(r.span()), placed
	if r.young++; placed {
		r.placed++
	}
}

func (r *requests) discount(a *ask) {
	if a.youngTil != 0 {
		r.young--
	}
	if a.placed {
		r.placed--
	}
	a.youngTil, a.placed = 0, false
}

// Admits reports whether the pool's total leaves room for a request. One that it does not would be refused.
func (c *Core) Admits(request grant.Resources) bool { return c.total.Admits(c.sum.Add(request)) }

// Unanswered returns how many requests are waiting for an answer.
func (c *Core) Unanswered() int { return len(c.asked) }

// Allocate asks for a container on a node, under the version of its grant, and keeps asking under the same id until
// the Handler has the answer. The id must be new, and the scheduler must know it again after a crash. The spec must
// not change afterwards. After an error, nothing is sent.
func (c *Core) Allocate(now mono.Time, id container.ID, node *Node, spec *container.Spec) error {
	return c.AllocateAt(now, id, node, node.Grant.Version, spec)
}

// AllocateAt is Allocate for a scheduler that decided on an older version of the grant.
func (c *Core) AllocateAt(now mono.Time, id container.ID, node *Node, version grant.Version, spec *container.Spec) error {
	if err := c.config.Check(id, spec); err != nil {
		return err
	}
	return c.allocate(now, id, node, version, spec)
}

// AllocateChecked is Allocate for an id and a spec that are known to be good. Checking takes as long as the rest of the call,
// but a bad request would fail every other that is sent with it.
func (c *Core) AllocateChecked(now mono.Time, id container.ID, node *Node, spec *container.Spec) error {
	return c.allocate(now, id, node, node.Grant.Version, spec)
}

func (c *Core) allocate(now mono.Time, id container.ID, node *Node, version grant.Version, spec *container.Spec) error {
	if !c.CaughtUp() {
		return ErrNotReady
	}
	if c.held[id] != nil {
		return ErrInUse
	}
	if c.room() <= 0 {
		return ErrBusy
	}
	if version == (grant.Version{}) { // A broker would end the stream at each try, and so fail all the other requests.
		return ErrNoGrant
	}
	if node.Grant.Level < spec.Level() { // Only the broker of that grant can start it, and an older one does not check.
		return ErrTooOld
	}
	e := c.book(id, node, spec.Request)
	a := c.spareAsks.get()
	*a = ask{
		Request: api.Request{ID: id, Node: node.Grant.Node, Version: version, Spec: spec},
		entry:   e, index: len(c.asked),
	}
	e.ask = a
	c.asked = append(c.asked, a)
	c.count(now, a, c.placing)
	c.post(now, a)
	c.handler.Changed(now, node)
	return nil
}

func (c *Core) book(id container.ID, node *Node, request grant.Resources) *entry {
	e := c.spareEntries.get()
	*e = entry{node: node, request: request}
	c.held[id], c.sum = e, c.sum.Add(request)
	node.Grant.Allocated = node.Grant.Allocated.Add(request)
	return e
}

func (c *Core) release(now mono.Time, id container.ID, e *entry) {
	node := e.node
	node.Grant.Allocated = node.Grant.Allocated.Sub(e.request)
	c.sum = c.sum.Sub(e.request)
	delete(c.held, id)
	c.spareEntries.put(e)
	if c.shown {
		c.handler.Changed(now, node)
	}
}

// adopt counts the containers of earlier sessions. They were within their amounts, so the view starts there: a
// node's first grant may already reflect ends that are still unread.
func (c *Core) adopt(unfinished []container.Record) {
	c.held = make(map[container.ID]*entry, len(unfinished))
	for i := range unfinished {
		r := &unfinished[i]
		n := c.book(r.ID, c.nodeNamed(r.Node), r.Request).node
		n.Grant.Amount = n.Grant.Allocated
	}
}

// post queues a request for its node's broker or, if that is not sound, for another. That one can't start it, but
// can settle it: it answers with the id's first record, or makes a refusal the first.
func (c *Core) post(now mono.Time, a *ask) {
	a.epoch = a.entry.node.Grant.Version.Epoch
	l := a.entry.node.conn
	if l == nil || a.failures > 0 && !c.sound(l) {
		l = c.soundConn(a.failures)
	}
	if l == nil {
		c.retryLater(now, a)
		return
	}
	// A final record of the id up to here would have settled it, so each retry can carry a newer cursor.
	a.Cursor = c.read
	a.conn, a.sentAt, a.due = l, now, now.Add(answerWithin)
	a.sends++
	c.observer.Requested(now, &a.Request)
	l.outbox = append(l.outbox, a.Request)
	c.unsent++
}

func (c *Core) retryLater(now mono.Time, a *ask) {
	a.conn, a.due = nil, now.Add(backoff(a.failures))
	a.failures++
}

func (c *Core) tendRequests(now mono.Time) {
	// Retries are paced, so that a recovering broker is not flooded. But new requests can't shut them out.
	retries := max(c.wholeWindow()-c.young, c.wholeWindow()/2)
	for _, a := range c.asked {
		if now >= a.youngTil {
			c.discount(a)
		}
		if n := a.entry.node; n.conn != nil && n.Grant.Version.Epoch != a.epoch {
			a.conn, a.due = nil, now // The node has a new link, whose broker can answer. The old one may be deaf.
		}
		switch {
		case now < a.due:
		case a.conn != nil:
			c.retryLater(now, a)
		case retries > 0:
			retries--
			c.count(now, a, false)
			c.post(now, a)
		}
	}
}

func (c *Core) sendRequests(now mono.Time) {
	c.endRound(now)
	for _, l := range c.conns {
		c.flush(now, l)
		if l.detour != nil {
			c.flush(now, l.detour)
		}
	}
}

func (c *Core) flush(now mono.Time, l *conn) {
	if l.unanswered == 0 {
		l.answeredAt = now
	}
	l.unanswered += len(l.outbox)
	for batch := range slices.Chunk(l.outbox, MaxBatch) {
		c.net.Allocate(l.tag, batch)
	}
	clear(l.outbox)
	l.outbox = l.outbox[:0]
}

// Answers takes answers from a connection.
func (c *Core) Answers(now mono.Time, conn Tag, answers []api.Answer) {
	l := c.connOf(conn)
	if l == nil {
		return
	}
	l.unanswered, l.answeredAt = max(0, l.unanswered-len(answers)), now
	for i := range answers {
		if i%groupLen == 0 {
			c.prefetchAnswers(answers[i:min(i+groupLen, len(answers))])
		}
		answer := &answers[i]
		c.observer.Answered(now, answer)
		e := c.held[answer.ID]
		if e == nil || e.ask == nil {
			continue
		}
		outcome := answer.Outcome
		if outcome == api.Conflict && e.ask.sends > 1 {
			// It may be with its own first try, whose spec a broker of another release read differently. That try's broker
			// can answer, and so does the id's final record.
			outcome = api.Unknown
		}
		switch outcome {
		case api.Acknowledged, api.Refused, api.Conflict:
			if sent := e.ask.sentAt; e.ask.sends == 1 {
				c.observe(now, sent, l.quickest.add(now, now.Sub(sent)), len(c.nodes))
			}
			c.settle(now, e, answer)
		case api.Unknown, api.Unavailable, api.Expired: // A retry carries a cursor that has not expired.
			if e.ask.conn == l {
				c.retryLater(now, e.ask)
				if answer.RetryAfter > 0 {
					e.ask.due = now.Add(min(answer.RetryAfter, answerWithin))
					l.shedUntil = max(l.shedUntil, now.Add(min(answer.RetryAfter, shedSpan)))
				}
			}
		}
	}
}

// settle gives the Handler the one answer to a request. The grant that rides on a refusal is left to the feed,
// which brings the same news as soon, and in order.
func (c *Core) settle(now mono.Time, e *entry, answer *api.Answer) {
	if answer.Refusal == container.StaleSession {
		c.Fenced(now, c.session)
		return
	}
	version := e.ask.Version
	c.dropAsk(e)
	if answer.Outcome != api.Acknowledged {
		if version == e.node.Grant.Version && answer.Outcome == api.Refused && answer.Refusal != container.Withdrawn {
			c.letRest(now, e.node)
		}
		c.release(now, answer.ID, e)
	}
	c.handler.Answered(now, answer)
}

func (c *Core) dropAsk(e *entry) {
	a, last := e.ask, c.asked[len(c.asked)-1]
	c.asked[a.index], last.index = last, a.index
	c.asked = c.asked[:len(c.asked)-1]
	c.discount(a)
	e.ask = nil
	c.spareAsks.put(a)
}

// pool reuses values, so that a container costs the collector nothing here.
type pool[T any] struct{ spare []*T }

func (p *pool[T]) get() *T {
	if len(p.spare) == 0 {
		return new(T)
	}
	v := p.spare[len(p.spare)-1]
	p.spare = p.spare[:len(p.spare)-1]
	return v
}

func (p *pool[T]) put(v *T) {
	*v = *new(T)
	p.spare = append(p.spare, v)
}
