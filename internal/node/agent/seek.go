package agent

import (
	"context"
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// A link that has gone silent is kept until another broker will take the node. Its own may only be slow, and then a
// late renewal costs far less than a handshake, which the others may have no time for either.

// knockWait is how long the broker of the spare connection gets to answer, before the agent dials.
const knockWait = 300 * time.Millisecond

// seekLocked looks for another link, until this one ends or speaks.
func (a *Agent) seekLocked(s *session) {
	ctx, cancel := context.WithCancel(s.ctx)
	s.stopSeeking = cancel
	wait := min(3*s.behind, link.Handshake) // Its broker has said that it is slow, and thousands of dials would slow it further.
	go func() {
		if mono.Sleep(ctx, wait) != nil {
			return
		}
		a.opts.Log.Warn("the link is silent, so another broker is sought", "broker", s.broker)
		if s.spare.Load().knock() && mono.Sleep(ctx, knockWait+wait) != nil {
			return
		}
		s.dialer.Lost(s.broker, steadyAfter)
		if d := a.dial(ctx, s.dialer); d.conn != nil {
			a.handOver(ctx, s, d)
		}
	}()
}

// handOver ends a session in favour of a new connection, unless ctx has ended.
func (a *Agent) handOver(ctx context.Context, s *session, d dialled) {
	a.opts.Lock.Lock()
	defer a.opts.Lock.Unlock()
	if ctx.Err() != nil {
		go d.conn.Close() // It may wait to say goodbye.
		return
	}
	s.next = d
	s.end(errMoved)
}
