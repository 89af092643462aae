package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
)

var (
	errHungUp = errors.New("the broker went silent, or answered with an old epoch")
	errLost   = errors.New("the broker is silent or has lost the ledger, as another broker confirms")
	errMoved  = errors.New("moved to another broker")
)

// session is one connection. Its context's cause is why it ended.
type session struct {
	conn   *wire.Conn
	ctx    context.Context //nolint:containedctx // The Core's calls take none.
	end    context.CancelCauseFunc
	logs   logQueries
	broker string
	dialer *Dialer
	spare  atomic.Pointer[spare] // Nil until it is welcomed.

	// The agent's lock guards these.
	askedAt     mono.Time     // When a warning made the agent ask for an Order, until a good one comes.
	behind      time.Duration // As in the last Order.
	stopSeeking func()        // Nil unless the link is silent.
	next        dialled       // The connection for which it was ended, if any.

	// Only the reading goroutine uses these.
	moving bool
	trial  *time.Timer // Ends a link on a spare connection, unless it is welcomed first. Nil on any other.
}

// serve runs one link to its end. It returns the connection to go on with, if it has one.
func (a *Agent) serve(life context.Context, d dialled, dialer *Dialer) (dialled, error) {
	ctx, end := context.WithCancelCause(life)
	s := &session{conn: wire.NewConn(d.conn), ctx: ctx, end: end, broker: d.broker, dialer: dialer}
	context.AfterFunc(ctx, s.conn.Close)
	defer s.dropSpare()
	if d.spare {
		s.trial = time.AfterFunc(Hedge, func() { end(errHungUp) })
	}
	a.with(func(now mono.Time) {
		a.current = s
		a.core.Connected(now)
	})
	for ctx.Err() == nil {
		m, err := s.conn.Receive()
		if err == nil {
			err = a.receive(ctx, s, m)
		}
		if err != nil {
			end(err)
		}
	}
	end(nil)
	a.with(func(now mono.Time) {
		a.core.Disconnected(now)
		(*outlet)(a).Hangup()
	})
	a.opts.Lock.Lock()
	next := s.next
	a.opts.Lock.Unlock()
	if next.conn != nil {
		return next, errMoved
	}
	if life.Err() != nil {
		return dialled{}, context.Cause(ctx)
	}
	return s.takeSpare(), context.Cause(ctx)
}

func (s *session) takeSpare() dialled { return s.spare.Swap(nil).take() }

func (s *session) dropSpare() {
	if d := s.takeSpare(); d.conn != nil {
		wire.NewConn(d.conn).Close()
	}
}

func (a *Agent) receive(ctx context.Context, s *session, m wire.Message) error {
	dialer, spare := s.dialer, s.spare.Load()
	switch {
	case m.Order != nil:
		if m.Order.Brokers != nil && spare != nil {
			dialer.Learn(m.Order.Brokers)
			spare.brokers.Store(new(dialer.Others(s.broker)))
		}
		if m.Order.Briefed && a.opts.Briefed != nil {
			a.opts.Briefed(m.Order.Briefs)
		}
		a.with(func(now mono.Time) { a.order(now, s, m.Order) })
	case m.Welcome != nil && m.Welcome.Rejected != "":
		return fmt.Errorf("the broker refused the link: %s", m.Welcome.Rejected)
	case m.Welcome != nil:
		dialer.Learn(m.Welcome.Brokers)
		if s.trial != nil {
			s.trial.Stop()
		}
		if spare == nil {
			in := standIn{a.opts.Dial, link.Spare{Of: m.Welcome.Broker}, func(w link.Warning) { a.warned(s, w) }, a.opts.Revoked}
			s.spare.Store(in.keep(dialer.Others(s.broker), a.opts.SpareAfter))
		}
		a.with(func(now mono.Time) {
			if a.current == s && a.opts.Tap != nil {
				a.opts.Tap.Welcome(now, *m.Welcome)
			}
			a.self.welcomed(m.Welcome)
			a.core.Welcome(now, *m.Welcome)
		})
		if a.opts.Joined != nil {
			a.opts.Joined(m.Welcome.Pool)
		}
		a.opts.Log.Info("linked", "pool", m.Welcome.Pool, "epoch", m.Welcome.Epoch)
	case m.Zones != nil:
		dialer.LearnZones(a.opts.Labels[grant.ZoneLabel], *m.Zones)
		if spare != nil {
			spare.brokers.Store(new(dialer.Others(s.broker)))
		}
	case m.Move != nil && !s.moving:
		s.moving = true
		go a.move(ctx, s, m.Move.To)
	case m.StoreSeen != nil && a.opts.StoreSeen != nil:
		a.opts.StoreSeen(*m.StoreSeen)
	case m.DeleteCheckpoints != nil && a.opts.DeleteCheckpoints != nil:
		a.opts.DeleteCheckpoints(m.DeleteCheckpoints.Pool, m.DeleteCheckpoints.AllKeys())
	case m.UsageQuery != nil:
		a.answerUsage(s, *m.UsageQuery)
	case m.Revoked != nil:
		a.opts.Revoked.Set(strings.Fields(m.Revoked.Serials))
	case m.ExecCall != nil:
		a.answerExec(ctx, s, m.ExecCall)
	case m.InputChunk != nil:
		a.answerInput(s, m.InputChunk)
	case m.LogQuery != nil:
		a.answerLog(ctx, s, *m.LogQuery)
	}
	return nil
}

// order is called under the agent's lock.
func (a *Agent) order(now mono.Time, s *session, o *link.Order) {
	if a.current == s && a.opts.Tap != nil {
		a.opts.Tap.Order(now, o)
	}
	s.behind = o.Behind
	if a.self.see(o.Stamp); !o.Adrift {
		s.askedAt = 0
	}
	for _, id := range o.Stops {
		a.opts.Doubt(id)
	}
	a.core.Order(now, o)
}

// answerWithin is the least time that a broker gets to answer, even if both warnings are read together. Each agent
// gives it up to as much again, so that thousands do not arrive in one burst, which overflows a network's queues.
const answerWithin = 150 * time.Millisecond

// warned is as in [link.Warning].
func (a *Agent) warned(s *session, w link.Warning) {
	a.with(func(now mono.Time) {
		if w.Invites && s.stopSeeking != nil {
			s.end(errHungUp)
		}
		if w.First && a.current == s {
			s.askedAt = now
			a.core.Beat(now)
		}
		if asked := s.askedAt; w.Last && asked != 0 {
			time.AfterFunc(max(0, answerWithin-now.Sub(asked))+rand.N(answerWithin), func() {
				a.with(func(mono.Time) {
					if s.askedAt == asked {
						s.end(errLost)
					}
				})
			})
		}
	})
}

// move gives up the link only once the next connection is up, so a bad address costs nothing.
func (a *Agent) move(ctx context.Context, s *session, broker string) {
	results := make(chan dialled)
	go a.dialOne(ctx, broker, results)
	select {
	case <-ctx.Done():
	case d := <-results:
		if d.err != nil {
			a.opts.Log.Warn("dial failed", "broker", broker, "cause", d.err)
			return
		}
		a.handOver(ctx, s, d)
	}
}

// outlet is the Agent as the Core's Out. The Core calls it under the lock, and only while a link is up.
type outlet Agent

func (o *outlet) Hello(h link.Hello) {
	o.self.fillIn(&h)
	h.RevokedVersion = o.opts.Revoked.Version()
	if o.opts.Tap != nil {
		o.opts.Tap.Hello(o.opts.Now(), h)
	}
	o.current.conn.Send(wire.Message{Hello: &h})
}

func (o *outlet) Report(r *link.Report) {
	if o.opts.Tap != nil {
		o.opts.Tap.Report(r.Sent, r)
	}
	if r.Whole {
		for _, e := range r.Ends {
			o.opts.Doubt(e.ID)
		}
	}
	o.current.conn.Send(wire.Message{Report: r})
}

// Silent is as in [Config].
func (o *outlet) Silent(silent bool) {
	if s := o.current; silent {
		(*Agent)(o).seekLocked(s)
	} else {
		s.stopSeeking()
		s.stopSeeking = nil
	}
}

func (o *outlet) Hangup() {
	if o.current == nil {
		return
	}
	if o.opts.Tap != nil {
		o.opts.Tap.Closed(o.opts.Now())
	}
	o.current.end(errHungUp)
	o.current = nil
}
