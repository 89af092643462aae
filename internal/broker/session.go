package broker

import (
	"errors"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
)

const (
	// openWithin is how long an Open waits for the ledger.
	openWithin = 3 * time.Second
	maxOpens   = 256 // Of one pool.
)

// The errors of a session's calls, besides ErrUnavailable.
var (
	ErrUnknownPool    = errors.New("the policy has no such pool")
	ErrSchedulerLives = errors.New("the pool's scheduler is alive")
	ErrStaleSession   = errors.New("a newer session has fenced this one")
)

type opening struct {
	api.Open
	at    mono.Time
	pool  *pool
	reply func(api.Session, error) // Nil once called.
}

func (o *opening) finish(s api.Session, err error) {
	if reply := o.reply; reply != nil {
		o.reply = nil
		reply(s, err)
	}
}

// callersPool finds the pool that a caller names. One that has left the policy is still served while the ledger
// knows it, so that its scheduler can see its containers out.
func (c *Core) callersPool(name string) (*pool, error) {
	p := c.findPool(name)
	switch {
	case c.ticks.newest == 0:
		return nil, ErrUnavailable
	case p == nil:
		return nil, ErrUnknownPool
	}
	return p, nil
}

// Open opens a session, and calls reply once. [ledger.Snapshot.Opened] then gives what its scheduler must know.
func (c *Core) Open(now mono.Time, o api.Open, reply func(api.Session, error)) {
	p, err := c.callersPool(o.Pool)
	if err == nil && (c.Ready(now) != nil || c.opensOf(p) >= maxOpens) {
		err = ErrUnavailable
	}
	if err != nil {
		reply(api.Session{}, err)
		return
	}
	call := &opening{o, now, p, reply}
	c.calls.opens = append(c.calls.opens, call)
	c.queueOpen(call)
}

func (c *Core) opensOf(p *pool) (n int) {
	for _, o := range c.calls.opens {
		if o.pool == p {
			n++
		}
	}
	return n
}

func (c *Core) queueOpen(o *opening) {
	c.log.queue.opens, c.log.urgent = append(c.log.queue.opens, o), true
}

func openCommand(o *opening) (ledger.Open, int) {
	if o.reply == nil {
		return ledger.Open{}, 0
	}
	return ledger.Open{Pool: o.Pool, Standby: o.Standby, Replaces: o.pool.status.Session}, 1
}

func (c *Core) opened(o *opening, r ledger.Opened) {
	switch r.Verdict {
	case ledger.Done:
		o.finish(api.Session{Cluster: c.cluster, Pool: o.Pool, Number: r.Session}, nil)
	case ledger.SchedulerLives:
		o.finish(api.Session{}, ErrSchedulerLives)
	default:
		c.queueOpen(o) // The result has brought the number of the session to replace.
	}
}

// Heartbeat passes a heartbeat on with the next tick. A nil error does not say that it will count.
func (c *Core) Heartbeat(now mono.Time, h api.Heartbeat) error {
	c.noticePause(now)
	if c.lineage.overhear(h.Session.Cluster, h.Echo, h.OpenedAt) {
		c.ticks.hurry()
	}
	c.lineage.noteForerunner(now, h.Confirm.Cluster)
	p, err := c.callersPool(h.Session.Pool)
	switch t := &c.ticks; {
	case err != nil:
		return err
	case h.Session.Cluster != c.cluster || h.Session.Number < max(1, p.status.Session):
		return ErrStaleSession
	case t.wokeAt != 0 || h.Echo.At < t.trustFrom || h.Session.Number < p.heartbeat.Session.Number:
	default:
		// The ledger's clock has run for at least as long as ours since its last word.
		heard := api.Stamp{Era: t.stamp.Era, At: p.transit.date(h.Echo.At, t.stamp.At+now.Sub(t.heardAt))}
		if p.heartbeat.Heard.After(heard) {
			heard = p.heartbeat.Heard
		}
		p.heartbeat = ledger.Heartbeat{Session: h.Session, Echo: h.Echo, Confirm: h.Confirm, Mark: h.Mark, Heard: heard}
		if now.Add(TickEvery) >= p.growUntil {
			t.hurry()
		}
	}
	return nil
}
