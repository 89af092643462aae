package broker

import (
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

const (
	// commitWithin is how long a request waits for the ledger. With a Step it stays under a second.
	commitWithin = 800 * time.Millisecond
	// AnswerWithin is how long a request waits for its node.
	AnswerWithin = link.Silence
	// maxQueued bounds the attaches that wait for the ledger, and one pool's requests. Past it, callers are turned away at once.
	// A node's changes are bounded by its containers instead.
	maxQueued = 32_768
)

// job is one request to allocate or to stop.
type job struct {
	call  *call
	index int
	next  *job // In its tenant's waiters.

	id      container.ID
	cursor  grant.Cursor
	node    string
	version grant.Version
	request grant.Resources
	digest  ledger.Digest
	refusal container.Refusal
	reason  container.StopReason
	// link is where it has a tenant in stage reserved, unless that link has closed.
	link *Link
	spec *container.Spec

	placed, proposed, committed, answered bool
	// crowded means that its room is set aside for requests ahead of it. It is screened again once the ledger has seen those.
	crowded bool
}

// call is the jobs of one Allocate or Stop. They share a deadline.
type call struct {
	at      mono.Time
	session api.Session
	pool    *pool // Nil if the call can't be served.
	jobs    []job
	open    int // Jobs not yet answered.
	reply   func(int, api.Answer)
	stop    func(int, Stopped)
	counts  *Counts
}

// calls holds the unanswered calls in order of arrival, which is the order of their deadlines.
type calls struct {
	young, old []*call // Before and after commitWithin.
	opens      []*opening
}

func (c *Core) newCall(now mono.Time, session api.Session, jobs int, reply func(int, api.Answer)) *call {
	call := &call{at: now, session: session, jobs: make([]job, jobs), open: jobs, reply: reply, counts: &c.counts}
	if c.Ready(now) == nil {
		call.pool = c.findPool(session.Pool)
	}
	for i := range call.jobs {
		call.jobs[i].call, call.jobs[i].index = call, i
	}
	c.calls.young = append(c.calls.young, call)
	return call
}

// answer gives the job's one answer. Later ones are dropped.
func (j *job) answer(a api.Answer) {
	if j.call.stop != nil {
		j.answerStop(Stopped{Err: ErrUnavailable})
	} else if j.finish() {
		a.ID = j.id
		j.call.counts.Outcomes[a.Outcome]++
		j.call.reply(j.index, a)
	}
}

func (j *job) finish() bool {
	if j.answered {
		return false
	}
	j.answered = true
	j.leavePlace()
	j.call.open--
	return true
}

func (c *Core) expireCalls(now mono.Time) {
	q, turnedAway := &c.calls, false
	for ; len(q.young) > 0 && (q.young[0].open == 0 || now.Sub(q.young[0].at) >= commitWithin); q.young = pop(q.young) {
		call := q.young[0]
		for i := 0; call.open > 0 && i < len(call.jobs); i++ {
			if j := &call.jobs[i]; !j.committed {
				j.answer(api.Answer{Outcome: api.Unavailable})
				turnedAway = true
			}
		}
		if call.open > 0 {
			q.old = append(q.old, call)
		}
	}
	for ; len(q.old) > 0 && (q.old[0].open == 0 || now.Sub(q.old[0].at) >= AnswerWithin); q.old = pop(q.old) {
		for i := range q.old[0].jobs {
			j := &q.old[0].jobs[i]
			j.answer(api.Answer{Outcome: api.Unknown, Node: j.node})
		}
	}
	for ; len(q.opens) > 0 && (q.opens[0].reply == nil || now.Sub(q.opens[0].at) >= openWithin); q.opens = pop(q.opens) {
		q.opens[0].finish(api.Session{}, ErrUnavailable)
	}
	if turnedAway {
		c.purge()
	}
}

// purge takes the jobs that were turned away off the queue, so that an outage neither fills it nor holds room.
func (c *Core) purge() {
	q := &c.log.queue
	q.stops = slices.DeleteFunc(q.stops, func(j *job) bool { return j.answered })
	q.allocates = slices.DeleteFunc(q.allocates, c.abandon)
}

func pop[T any](queue []*T) []*T {
	queue[0] = nil
	return queue[1:]
}
