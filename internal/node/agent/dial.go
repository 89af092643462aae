package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
)

// MaxDials bounds the dials that one agent has under way.
const MaxDials = 3

type dialled struct {
	broker string
	conn   net.Conn
	err    error
	spare  bool // It was dialled long ago, so its broker may be gone.
}

// keepLinked holds one link after another until ctx ends.
func (a *Agent) keepLinked(ctx context.Context) {
	dialer := NewDialer(a.opts.Node, a.opts.Brokers, rand.Uint64())
	var moved dialled
	for {
		d := moved
		if d.conn == nil {
			if d = a.dial(ctx, dialer); d.conn == nil {
				return
			}
		}
		began := time.Now()
		var err error
		moved, err = a.serve(ctx, d, dialer)
		dialer.Lost(d.broker, time.Since(began))
		if ctx.Err() == nil && !errors.Is(err, errMoved) {
			a.opts.Log.Warn("link lost", "broker", d.broker, "lasted", time.Since(began).Round(time.Millisecond), "cause", err)
		}
	}
}

// dial tries brokers in the Dialer's order until one answers or ctx ends. A slow dial goes on beside the next,
// which comes later if a broker has said that the agent is in its line.
func (a *Agent) dial(ctx context.Context, dialer *Dialer) dialled {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, inLine := make(chan dialled), make(chan time.Duration, MaxDials)
	ctx = wire.WhenInLine(ctx, func(wait time.Duration) {
		select {
		case inLine <- wait:
		default:
		}
	})
	broker, wait := dialer.Next()
	timer := time.NewTimer(wait)
	defer timer.Stop()
	pending, returnAt := map[string]bool{}, map[string]time.Time{}
	for {
		select {
		case <-ctx.Done():
			return dialled{}
		case <-timer.C:
			deferred := time.Now().Before(returnAt[broker])
			if !deferred && !pending[broker] && len(pending) < MaxDials {
				pending[broker] = true
				go a.dialOne(ctx, broker, results)
			}
			if broker, wait = dialer.Next(); deferred {
				timer.Reset(wait)
			} else {
				timer.Reset(max(wait, Hedge))
			}
		case hold := <-inLine:
			timer.Reset(hold)
		case d := <-results:
			if d.err == nil {
				return d
			}
			if deferral, ok := errors.AsType[wire.Deferral](d.err); ok {
				returnAt[d.broker] = time.Now().Add(deferral.ReturnIn)
			}
			a.opts.Log.Warn("dial failed", "broker", d.broker, "cause", d.err)
			delete(pending, d.broker)
			timer.Reset(wait)
		}
	}
}

// dialOne hands its connection to results, or closes it if ctx ends first.
func (a *Agent) dialOne(ctx context.Context, broker string, results chan<- dialled) {
	limited, cancel := context.WithTimeout(ctx, link.Handshake)
	defer cancel()
	d := dialled{broker: broker}
	d.conn, d.err = a.opts.Dial(limited, broker)
	select {
	case results <- d:
	case <-ctx.Done():
		if d.err == nil {
			_ = d.conn.Close()
		}
	}
}
