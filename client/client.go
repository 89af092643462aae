// Package client is the Go client of a batch scheduler. It holds a pool's session, and hides reconnects, routing,
// heartbeats and unknown outcomes.
//
// A scheduler is a [session.Handler]. The client calls it, one method at a time, with each change of a grant, each
// answer and each end, and it places work from its Ready method. Other goroutines reach it through [Client.Do].
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

// maxRound takes about 10 ms to place.
const maxRound = 1024

// DialFunc opens a TCP connection.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Options sets up a Client.
type Options struct {
	Pool    string
	Brokers []string    // The host:port of some of the cluster's brokers. The rest are learned.
	TLS     *tls.Config // With a scheduler's certificate for the pool.
	Standby bool        // Wait until the pool's scheduler is dead, in place of taking the pool from it.

	// Learned is optional. It gives brokers that were learned elsewhere, as by an earlier Client, and must not block.
	Learned func() []string

	Dial     DialFunc         // Optional.
	Observer session.Observer // Optional.
	Logger   *slog.Logger     // Optional.
}

// Check says what is wrong with the options, if anything.
func (o Options) Check() error {
	switch {
	case len(o.Brokers) == 0:
		return errors.New("brokers: name at least one")
	case o.TLS == nil:
		return errors.New("tls: a scheduler's certificate is required")
	}
	return apipb.CheckName("pool", o.Pool)
}

// Client is one scheduler's connection to a cluster.
type Client struct {
	net  *transport
	wake chan struct{} // Something has happened.
	// hurry cuts short the pause between two rounds of requests.
	hurry chan struct{}

	mu   sync.Mutex // Guards core, and with it the handler and the observer.
	core *session.Core
}

// New returns a Client that does nothing until Run.
func New(o Options, handler session.Handler) (*Client, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	c := &Client{wake: make(chan struct{}, 1), hurry: make(chan struct{}, 1)}
	c.net = newTransport(c.Do, o.Pool, HTTPClient(o.TLS, o.Dial), cmp.Or(o.Logger, slog.Default()))
	c.core = session.New(session.Config{
		Pool: o.Pool, Seeds: o.Brokers, Learned: o.Learned, Standby: o.Standby, Observer: o.Observer, Check: check, MaxRound: maxRound,
	}, c.net, handler)
	c.net.read = c.core.Read
	return c, nil
}

// check keeps out what a broker would reject, because that would fail every other request in the same message.
func check(id container.ID, spec *container.Spec) error {
	if err := apipb.CheckID("id", id); err != nil {
		return err
	}
	return apipb.CheckSpec(spec)
}

// Run serves the handler until ctx ends, or until a broker says that these options can never have a session.
// It returns the cause, and then the handler is called no more. Containers keep running: a successor finds them.
// Call it once.
func (c *Client) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	c.net.ctx, c.net.giveUp = ctx, cancel
	defer c.net.close()
	tick := time.NewTicker(session.Tick)
	defer tick.Stop()
	for ctx.Err() == nil {
		c.mu.Lock()
		drain(c.wake)
		drain(c.hurry)
		c.core.Step(mono.Now())
		next, pressed := c.core.NextRound(), c.core.Pressed()
		c.mu.Unlock()
		if pressed {
			runtime.Gosched() // Whoever waited for the lock goes first.
			continue
		}
		if wait := next.Sub(mono.Now()); wait > 0 {
			select {
			case <-time.After(wait):
			case <-c.hurry:
				continue
			}
		}
		select {
		case <-ctx.Done():
		case <-tick.C:
		case <-c.wake:
		}
	}
	return context.Cause(ctx)
}

// Do runs f while no method of the handler runs, and has Ready called soon after. The handler itself must not call it.
func (c *Client) Do(f func(now mono.Time, core *session.Core)) {
	c.mu.Lock()
	f(mono.Now(), c.core)
	pressed := c.core.Pressed()
	c.mu.Unlock()
	if raise(c.wake); pressed {
		raise(c.hurry)
	}
}

func raise(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func drain(signal <-chan struct{}) {
	select {
	case <-signal:
	default:
	}
}
