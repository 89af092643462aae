// Package netfault makes a program's own connections suffer what a network can do to them, without root.
//
// A cut behaves as it does under TCP. Nothing is closed and nothing is lost: bytes, dials and the close itself wait,
// deadlines still pass, and everything arrives in order once the cut heals.
package netfault

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/internal/base/netpoll"
)

// Conditions is the state of the network around one program. The zero value is a healthy one.
type Conditions struct {
	Deaf  bool          // Nothing reaches it.
	Mute  bool          // Nothing leaves it.
	Delay time.Duration // What is sent to it arrives this late.
	// Largest, if set, is the most bytes that pass in one piece, either way. More block all that follows on their
	// connection, as TCP sends a packet that is over the MTU again and again.
	Largest int
	// Loss is the share of packets that are lost, either way. It must be under 1.
	Loss float64
}

// TCP's first waits, on Linux, before it sends data or a SYN again.
const resendAfter, redialAfter = 200 * time.Millisecond, time.Second

// resending draws how long losses hold up one packet. The wait doubles with each.
func (c Conditions) resending(wait time.Duration) (total time.Duration) {
	for ; c.Loss > 0 && rand.Float64() < c.Loss && wait < time.Minute; wait *= 2 {
		total += wait
	}
	return total
}

// spoils reports whether the conditions can hold up traffic in both directions.
func (c Conditions) spoils() bool { return c.Largest > 0 || c.Loss > 0 }

func (c Conditions) carries(size int) bool { return c.Largest == 0 || size <= c.Largest }

// Gate applies Conditions to every connection that was made through it. The zero Gate is healthy, and a connection
// that has never met a fault pays only an atomic load for each call.
type Gate struct {
	From net.Addr // The address from which it dials. Optional.

	mu      sync.Mutex // Orders the calls of Set, and the making of changed.
	changed chan struct{}
	now     atomic.Pointer[Conditions]
}

// Set changes the conditions, for old connections and new.
func (g *Gate) Set(c Conditions) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.now.Store(&c)
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

func (g *Gate) conditions() Conditions {
	if c := g.now.Load(); c != nil {
		return *c
	}
	return Conditions{}
}

// await returns true once the conditions are ok, or false if cancel closes first.
func (g *Gate) await(cancel <-chan struct{}, ok func(Conditions) bool) bool {
	for !ok(g.conditions()) {
		g.mu.Lock()
		if g.changed == nil {
			g.changed = make(chan struct{})
		}
		changed := g.changed
		g.mu.Unlock()
		if ok(g.conditions()) {
			break
		}
		select {
		case <-changed:
		case <-cancel:
			return false
		}
	}
	return true
}

func hears(c Conditions) bool  { return !c.Deaf }
func speaks(c Conditions) bool { return !c.Mute }

// Dial is net.Dialer.DialContext behind the gate. A TCP handshake needs both directions, and its answer is delayed.
func (g *Gate) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	open := g.await(ctx.Done(), func(c Conditions) bool { return hears(c) && speaks(c) })
	if now := g.conditions(); !open || !sleep(ctx.Done(), now.Delay+now.resending(redialAfter)+now.resending(redialAfter)) {
		return nil, &net.OpError{Op: "dial", Net: network, Err: ctx.Err()}
	}
	raw, err := (&net.Dialer{LocalAddr: g.From}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return g.Wrap(raw), nil
}

// Listener puts the connections that l accepts behind the gate. The kernel still completes their TCP handshakes,
// so a peer that dials into a cut meets its silence one step later, in the TLS handshake.
func (g *Gate) Listener(l net.Listener) net.Listener { return listener{l, g} }

type listener struct {
	net.Listener
	gate *Gate
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.gate.Wrap(netpoll.Wrap(raw)), nil
}

// sleep returns true after d, or false if cancel closes first.
func sleep(cancel <-chan struct{}, d time.Duration) bool {
	if d <= 0 {
		return true
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-cancel:
		return false
	}
}
